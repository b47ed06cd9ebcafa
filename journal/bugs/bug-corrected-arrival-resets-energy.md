# A corrected arrival erased the delivered energy

**Found by:** the clients tester, a model.

**Symptom:** A booking from 09:15 was sent again with 09:16, after 40 of 60 kWh were reported. Another 60 kWh were
planned.

**Cause:** Only its first interval identified a session.

**Fix:** A measurement also belongs to the session that had arrived at its time.

**Test:** `tests/site/test_control_faults.py`, `test_measurement_belongs_to_the_session_that_had_arrived`.

**Cost:** None measured.
