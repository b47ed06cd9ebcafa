# An outage within an interval rewrote all of it

**Found by:** a second clients tester, a model.

**Symptom:** A battery was planned down to -47 kWh, and a window got 3 of 50 kWh.

**Cause:** Timelines keep outages in whole intervals, so a return erased the outage, and a trip erased what had flowed.

**Fix:** The state is recorded at each trip and return.

**Cost:** None.

**Test:** `tests/site/test_control_faults.py`, `test_outage_stops_the_modelled_state_only_while_it_lasts`.
