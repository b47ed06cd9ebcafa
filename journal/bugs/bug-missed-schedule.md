# An agent that missed a publication followed a replaced row

**Found by:** the history tester, a model.

**Symptom:** A hospital that was down across a quarter-hour left its diesel at 0 kW, although it had sold 380 kW.

**Cause:** Relays push only the latest schedule, which binds from the next interval. Nothing read the one that binds the
current interval.

**Fix:** The record has the height up to which its schedules are complete, which advances while solve numbers are
consecutive. Otherwise the agent reads its row at earlier heights, back to the schedule that binds the present, and plans
what it lacked. While that read fails, the status has `schedule_missed`.

**Cost:** One read after a gap in the solve numbers. Between a restart and that read, the stored row applies.

**Test:** `tests/deployment/test_live_faults.py`, `test_agent_reads_the_schedule_that_it_has_missed`, and
`tests/site/test_control_faults.py`, `test_missed_schedule_replaces_the_stored_one_only_until_the_latest_binds`.
