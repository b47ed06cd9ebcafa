# An extended charging session got no energy

**Found by:** the clients tester, a model.

**Symptom:** A charger was out of service for a session's whole window. Once the departure was moved, 0 of 60 kWh were
planned.

**Cause:** The [earlier fix](bug-extended-session-charged-twice.md) assumed that an ended window had delivered its
energy.

**Fix:** The agent stores what the session had received at the end of its window.

**Test:** `tests/site/test_control_faults.py`, `test_extended_session_gets_what_its_window_has_not_delivered`.

**Cost:** One more stored number per device.
