# Missed rounds switched off the test of swings

**Found by** `tests.oracle.differential --max-sites 40 --first-seed 314`: a certified price was 5.4% off with `--fault missing` at commit 747e9594, and 6.0% off with `--fault grid` at ef5ae49b.

**Cause.** Both searches ended at the turning point of a price that swung with a period of 25 to 30 rounds, where the imbalance passes through 0. [Damping and its test](bug-certified-plan-misses-bound.md) exist for that,
but needed 16 steps in a row. With a fifth of the bids lost, the first search never had more than 12. The second lost its moving average each time that the grid connection missed a round.

**Fix.** Only a round that is no step, and comes more than four rounds after the last one, restarts that count (`solve/search.py`). The first case is then 0.07% off, after 170 rounds instead of 97.
These are 288 solves each, of districts 305 to 328, before / after:

| Fault | Mean rounds | Certified plans | Prices over 2% off | Worst |
| --- | --- | --- | --- | --- |
| `missing` | 32.6 / 33.6 | 278 of 278 / 279 of 279 | 7 / 8 | 3.9% / 4.2% |
| `grid` | 45.7 / 47.8 | 279 of 279 / 280 of 280 | 6 / 3 | 6.0% / 3.1% |
| `late` | 61.2 / 64.3 | 276 of 279 / 273 of 278 | 11 / 9 | 3.9% / 4.9% |

**Cost.** 3% to 5% more rounds under these faults. Without faults every round is a step, so nothing changes.

**What remains.** The table shows no general gain in accuracy. The bound of 5% is still a measured one, and a search's first 16 steps still have no such test.

**Test.** `test_missed_rounds_do_not_end_the_test_of_swings` in `tests/oracle/test_differential.py`.
