# A ledger over a day ahead crashed every agent

**Found by:** the storage tester, a model.

**Symptom:** Each agent exited with a `ValueError` at the next solve, and after each restart.

**Cause:** The planner kept one day of history before the newest plan, which no longer included the present. The controller
likewise pruned schedules relative to the newest, so a ledger two hours ahead soon removed the schedule in force.

**Fix:** Both now count from the present. States are projected at most one day ahead, and a row that binds later than that is
stored, and planned when it comes within a day.

**Cost:** A bid for a solve over a day ahead starts from the states one day from now. The record holds one row for each
interval of the lead.

**Test:** `tests/site/test_control_faults.py`,
`test_ledger_that_is_ahead_leaves_the_schedule_in_force_and_binds_at_its_time`.
