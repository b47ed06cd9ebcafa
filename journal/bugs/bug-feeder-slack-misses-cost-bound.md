# A feeder's slack cost up to 1% of a plan

**Found by** `python -m tests.oracle.differential --nested`.

**Cause.** A solve aimed 0.05%, and at least 100 W, below each limit. Where a costly reserve sets the premium, that power is worth more than 0.1% of a small district's cost.

Each row has 4 solves of each district, with at most 40 sites.

| First seed, districts | Slack | Plans over 0.1% | Largest gap | Warm rounds, p50 / p99 | Longest solve |
| --- | --- | --- | --- | --- | --- |
| 5000, 16 | 1/2,000, 100 W | 20 of 60 | 0.52% | 23 / 153 | 250 |
| | 1/2,000, 10 W | 13 | 0.52% | 21 / 111 | 236 |
| | 1/16,000, 10 W | 0 | 0.06% | 23 / 122 | 763 |
| 6100, 40 | 1/2,000, 100 W | 56 of 136 | 0.82% | 17 / 118 | 340 |
| | 1/16,000, 10 W | 2 | 0.10% | 18 / 127 | 529 |
| 7300, 60 (not tuned to) | 1/2,000, 100 W | 60 of 205 | 0.59% | 20 / 119 | 567 |
| | **1/20,000, 10 W** | 0 | 0.08% | 21 / 131 | 768 |

**Wrong guess.** The 100 W had been blamed, but lowering only that removed a third of the misses.

**Fix.** A plan's slack is 0.005%. Its minimum is 1 W for each site, from 10 to 100 W, since equal sites round their rows alike.

**What failed.** With that slack in a correction's own interval, one with 15 s left failed: the relief that expires during its last search had fitted into the tolerance. Corrections keep the former slack there.

**Cost.** The slowest solves under tight limits take more rounds. In four generated districts of 200 sites with limits, a warm solve took 15.9 rounds with 1/16,000, and 15.6 before. A premium that is large enough can still make any slack cost 0.1%.

**Test.** `test_slack_of_nested_limits_keeps_the_cost_bound`.
