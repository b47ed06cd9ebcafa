# Two full vehicles alternated between full and empty

**Found by** the protocols tester, a model.

**Symptom.** The other vehicles got 93 instead of 145 kW, with about 90 profiles a minute.

**Cause.** The second full vehicle got a limit of 0, and the resulting `SuspendedEVSE` was read as "not full".

**Fix.** That status changes nothing. Full vehicles take turns at the small limit.

**Test.** `tests/chargers/test_closed_loop.py`.

**Cost.** In a fleet at its limit, a full vehicle resumes only in its turn.
