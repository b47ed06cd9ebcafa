# A restart during a brief step back of the clock lost a store's state

**Found by:** the clients tester, a model

**Symptom:** Once the step was undone, the set-points took a battery to -66 kWh.

**Cause:** The states from before the step were kept only in memory.

**Fix:** The record has them.

**Test:** `tests/site/test_control_faults.py`, `test_brief_step_back_does_not_move_a_trip`

**Cost:** One optional field in the agent's record.
