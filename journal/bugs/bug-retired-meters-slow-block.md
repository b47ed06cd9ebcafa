# The readings of many exchanged meters made a block of seconds

**Found by** a model that listed what bounds each stage of a block.

**How it showed.** In `python -m benchmarks.block_work`, one reading of each of 4,000 retired meters took 3,135 ms, and 238 ms for 400.

**Cause.** The filter compared every retired key with every reading. Each retired meter was then judged alone, and repacked the interval's page.

**Fix.** Their rows are stacked and judged together, as those of the installed meters are: 52 ms and 5 ms.

**Cost.** None.

**Test.** The benchmark shows the time. `test_backlogs_of_several_retired_meters_apply_together_as_one_by_one` in `tests/membership/test_change_budget.py` checks the result, and passes without the fix too.
