# An agent that missed a correction's result changed no set-point

**Found by** the history tester, a model.

**How it showed.** A site bid in a correction, and restarted before the schedule bound. It had sold 500 kW of relief and delivered none, so the limit stayed exceeded and it paid the deviation.

**Cause.** A corrected row is the interval's mean. Only the plan behind the bid, which was in memory, told which power that stands for.

**Fix.** When it first bids in a correction, the agent stores the planned part of the interval and the part of the mean that it cannot change. With those, any row of that solve gives the power, and the nearest plan to it applies.

**Cost.** One more write of the site's record per correction, which the bid does not wait for. The time before the agent reads the row is not made up for, and a store's
projected state is off by that time's energy until its next measurement.

**Test.** `tests/market/test_missed_limits.py`, `test_agent_that_restarts_before_a_correction_binds_still_follows_it`.
