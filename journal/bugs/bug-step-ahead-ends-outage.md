# A brief step ahead ended an outage

**Found by:** the clients tester, a model.

**Symptom:** The agent's clock was 15 minutes ahead for 3 s. A battery under repair then got a set-point of 400 kW.

**Cause:** Passing `expected_return` cleared the stored outage, and the step back did not restore it.

**Fix:** A step back restores it from the checkpoints, unless a later report has replaced it.

**Test:** `tests/site/test_control_faults.py`, `test_brief_step_ahead_ends_no_outage`.

**Cost:** None measured.
