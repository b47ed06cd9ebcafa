# A late withdrawal made a slow solve time out, and no other followed

**Found by** the tester of the solves' fixes, a model, after [withdrawals counted for 30 s](bug-solve-publishes-failed-plant.md) instead of 15.

**How it showed.** On real processes with delayed links, a roll of 200 rounds took 40 s. An engine failed after 27 s, and the restart timed out. No solve followed, so 100 s later the
engine was still scheduled. In one process, with default parameters and a grid agent that answered in 4.8 s, an outage after 28 s delayed a drift's plan from 42 to 110 s.

**Cause.** A restart keeps the deadline, whether or not its rounds fit. It also takes over the requests for a solve, which were lost if it failed.

**Fix.** After the first quarter of the timeout, a withdrawal counts only if the remaining time covers the minimum number of rounds at the solve's pace, and eight answers of a large site that misses whole
rounds. Otherwise it opens the next solve. A restart that fails, unless as infeasible, is followed by another solve.

**Cost.** In such slow solves, a plant that fails after 15 to 30 s can be published once more.

**Second step.** A withdrawal in the first 15 s still timed out a solve whose `min_round_count` took over 45 s, and a liar did so eight times in a row without a charge.
So the withdrawn attempt's rounds now count towards that minimum. Refusing an early withdrawal instead would have published a failed plant.

**Left open by that fix.** An overdue search needs about nine rounds, and a restart has only half of the remaining time for them. In one process and without forced rounds, a withdrawal after 28 s timed out a solve with rounds of 2 s, and one after 12 s
a solve with rounds of 4 s. Both finished without it. An earlier closing deadline, ten rounds before the timeout, saved the early cases but with prices up to 18% off, and not the late ones with rounds of 3 s.
Two cases of `test_withdrawal_does_not_time_out_a_solve_with_slow_rounds` showed it.

**Closed.** A withdrawal [revises](../solve-revisions.md) the open solve, which keeps its rounds, and is taken in only while twelve rounds at the present pace fit its [time budget](../solve-time-budget.md).

**Test.** `tests/market/test_unfollowed_schedules.py`, `test_withdrawal_does_not_time_out_a_solve_of_200_rounds` and `test_revised_solve_that_times_out_is_followed_by_another_solve`.
`tests/market/test_slow_sites.py`, `test_late_outage_fails_no_solve_that_awaits_a_slow_site`.
