# A load step in an interval's last seconds is not corrected in it

**Found by** the project's own measurements of corrections.

**How it showed.** A step of 300 kW, 9 s before the quarter-hour, left a mean of 1,003 kW against a limit of 1,000 kW.

**Cause.** A meter needs 4 s to show a power, and no correction begins in the last 8 s, since it could not take effect in time.

**Still open.** Shorter times would only move the boundary: some step always comes too late for a reading, a solve and its finality. A margin for it would have to cover every site's whole connection.
In the test, 2 s remain after the reading and the solve. They would need 1,350 kW of relief, and the sites have 900 kW.
The boundary itself is a choice. With 1 s instead of 5 s for `MIN_REMAINING_MS`, steps 11, 10 and 9 s before the end left 998.3, 1,000.5 and 1,000.9 kW instead of over 1,003 kW, in one process.
That was not adopted: it switches all flexibility for a second or two, and has no time for a retry. Real processes have not run it.
The step adds at most 1.3% of its size to the mean. A correction that lacks more than a solve's tolerance needs a retry, which takes about 3 s more:
a step of 900 kW, 14 s before the end, left a feeder at 1,004 kW beside 390 kW of relief.

**Test.** `test_step_in_the_last_15_seconds_is_corrected`. A later step is a [limit of the design](../../docs/limits.md#a-load-step-in-the-last-seconds).
