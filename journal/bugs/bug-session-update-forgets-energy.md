# An update of the sessions forgot energy that the set-points had delivered

**Found by:** the clients tester, a model

**Symptom:** Vehicles got 72 of 40 kWh, and 33 of 25 kWh.

**Cause:** The elapsed part of the interval was projected under the new sessions, and an unchanged stay was reset in the
interval of its arrival.

**Fix:** The state is recorded before the sessions are replaced, and an unchanged stay keeps the energy that was issued
since its arrival.

**Test:** `tests/site/test_control_faults.py`,
`test_later_booking_keeps_the_energy_since_an_arrival_within_the_interval` and the next test

**Cost:** None.
