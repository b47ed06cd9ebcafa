# A generator that returned within its trip's interval ignored its ramp

**Found by:** the clients tester, a model.

**Symptom:** With `ramp_kw = 50`, the set-point went from 0 to 400 kW, and the next solve sold that.

**Cause:** The timeline has outages in whole intervals, so this one was erased, and the last output was that before the
trip.

**Fix:** A return records an output of 0.

**Test:** `tests/site/test_control_faults.py`, `test_generator_ramps_from_zero_after_any_outage`.

**Cost:** None measured.
