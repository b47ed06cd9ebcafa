# On/off decisions can miss the cost target where one unit is large for its zone

**Found by** `python -m tests.oracle.differential --plant`, against HiGHS. The target is 0.5% above its bound in the mean, and 3% at worst. Plain generated districts meet it; with identical units their mean is 0.7%, above a loose bound.

**Symptom.** The plans are feasible and can be followed, but cost too much.

| Arguments of `--plant` | Above the bound, mean / worst | HiGHS's own plan |
| --- | --- | --- |
| `generated --nested --first-seed 920001 --districts 12 --solves 1 --max-sites 40 --milp-seconds 3` | 4.1% / 16.6% | 2.4% / 6.3% |
| `parks --first-seed 901001 --districts 48 --solves 3`, before the rule on scarce energy | 1.2% / 15% | |
| `random --first-seed 900010 --districts 1 --solves 1 --max-sites 30` | 8.7% | 0.0% |
| `random --first-seed 7121 --districts 1 --solves 2 --max-sites 14` | 6.6%, and 6.3% with `--fault silent` | 0.0% |
| `random --first-seed 7107 --districts 1 --solves 1 --max-sites 14` | 8.2%, and 4.5% with `--fault silent` | 1.7% |

**Causes.** Each site rounds at prices that hold only near the relaxed plan, and no stage compares the cost of two sets of decisions.

- *A standby engine behind a limited feeder* (seeds 906003 and 906008 with `--nested`). The feeder lacks a little energy for half a day. The optimum runs the engine once, early, and moves a neighbour's batch under that
  run. The site puts its run where its relaxed output was highest, which is too late for the stores. A repair then sees an excess in every earlier interval, and extends the run over all of them.
- *A unit that is not the best one to run* (seed 900010). A heat pump of 610 kW has a relaxed output of 130 kW for eight hours, and rounds up to its minimum of 357 kW. The optimum runs one of 164 kW at another site.
  The surplus takes the price of heat to 0, which is within the band, so no repair follows.
  Seed 7121 is alike: a heat generator with a minimum of 144 kW runs in 69 intervals, mostly at a price of 0, and the optimum leaves it off. Later solves keep that cost.

**Tried.** [switchable-devices.md](../switchable-devices.md) has the numbers of a tighter relaxation, other weights, several candidate patterns and smaller steps in a repair. Only the rule on scarce energy helped.

**Still open.** A fix needs a stage that tries another pattern and keeps it only if the district's cost falls. Bids show no costs, so the validators would have to estimate that from the prices.

**Test.** `tests/oracle/test_rounding_misses.py` is expected to fail. It has the districts of seeds 900010 and 7121, since HiGHS does not close the nested ones within a test's time.
