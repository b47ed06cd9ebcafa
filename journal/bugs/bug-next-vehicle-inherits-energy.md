# A changed charging session took over a wrong energy

**Found by:** the plans tester, a model.

**Symptom:** A vehicle got 10 of 60 kWh when its predecessor's session was dropped, and none after the extension of a
session without a whole interval. An extension also ignored a measurement that arrived just after the window.

**Cause:** The fixes for [arrivals](bug-arrival-interval-energy.md) and
[extensions](bug-extended-session-gets-nothing.md) kept values of the previous session, and stored the energy only at
the window's end.

**Fix:** Until a session has had a whole interval, only a measurement since its arrival counts. Each measurement updates
the stored energy.

**Test:** `tests/site/test_control_faults.py`, `test_session_inherits_no_energy_from_the_previous_vehicle` and
`test_extended_session_counts_a_measurement_that_arrived_after_its_window`.

**Cost:** None measured.
