# A hard limit was enforced for only 15 minutes

**Found by:** the clients tester, a model.

**Symptom:** In a halt, a freezer 10 K past its limit dropped from 300 to 0 kW.

**Cause:** The enforcement expired with the measurement, and the model knew nothing of it.

**Fix:** `project_segments` projects the state along the set-points that really apply. From 15 minutes after the measurement
on, the enforcement ends only when that state is back. It is cut where it would reach the opposite limit. The state is
recorded at each boundary, so bids start from it.

**Cost:** An older test expected the expiry, and now expects the opposite.

**Test:** `tests/site/test_control_faults.py`, `test_hard_limit_is_enforced_until_the_projected_temperature_is_back`.
