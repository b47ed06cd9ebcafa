# Following a row without the plan behind it

## Problem

An agent normally adopts the plan behind its published bid. It lacks that plan after a restart, and cannot use it if the
row binds later than the plan begins. A fault run on real processes showed two wrong set-points in those cases.

1. After a wipe, a hospital that had sold relief down to 93 kW returned to 274 kW. A corrected row is the interval's mean,
   and only a record in the state directory told which power that mean stood for. Without it, the agent took itself for held.
2. After solves that ended just past a quarter-hour, set-points differed from their rows by up to 21 kW.

## The power of a corrected row

| Option | Result |
| --- | --- |
| Follow the mean | Wrong by the elapsed part of the interval, and by every deviation that the mean includes. |
| Publish the power that the drift account expects | It includes the site's own load step, so the set-points would draw that step a second time. |
| Read the solve's requests and every earlier correction again | It needs old blocks and several reads, and the set-points are wrong until those end. |
| Publish the draw of the set-points in the row (chosen) | One verified leaf suffices, after any number of corrections. |

The ledger keeps, for the current interval, each site's row plus the changes of all its corrections. The agent's own record
still takes precedence, because the ledger knows of no outage: after a generator's trip, its figure would make a battery
replace that generator. The row has the correction's start time, so a record from before a revision is recognized.

## A row that is partly out of reach

I reproduced the second fault in one process. The row's first interval never binds, so a store begins the others with another level.
The agent also tracked a 97th interval that only repeats the row, and required the final level after it. Least squares spread that
error over the whole day, although the next solve replaces all but the first interval within seconds.

The agent now projects such a row with weights that fall over the day, and almost none past the row's end. It plans only the
rest of the current interval, so that a store need not hold the energy for all of it.

Each row below has 600 random sites whose row binds one interval late. It counts the sites with an error above 0.1% of their size.

| Method | In the first interval | In any interval | p50 / p99 |
| --- | --- | --- | --- |
| Least squares | 59 | 131 | 3 / 15 ms |
| Falling weights, without costs, and then the cheapest set-points (chosen) | 25 | 83 | 3 / 173 ms |

I did not trace the remaining errors one by one. A ramp or a store's limit makes some unavoidable, once the first interval has not run.
My first version kept the costs in the weighted solve. Its large steps let fuel costs move reachable intervals by up to 561 W, which an existing test caught.

**Test:** `tests/site/test_lost_state.py` restarts from every version of the stored record, and from none.
