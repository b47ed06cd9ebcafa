# A session that was extended in its last minutes got its energy again

**Found by:** a second clients tester, a model.

**Symptom:** A full vehicle was sent 20 kWh more.

**Cause:** A stay was identified by the window that contains the present, and a partial last interval is in none.

**Fix:** It is identified by its first interval. Past the old window, it keeps the latest measurement since then, or else the
energy that was planned.

**Cost:** None.

**Test:** `tests/site/test_control_faults.py`, `test_session_that_is_extended_in_its_partial_last_interval_keeps_its_energy`.
