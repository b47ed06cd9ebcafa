# The limiter oscillated with slow polls

**Found by:** The clients tester, a model.

**Symptom:** With `period_s = 10`, a constant load made the site swing between 50 and 450 kW.

**Cause:** A poll reads before it writes, so the device's power predated a change that the meter already showed, and that change counted twice.

**Fix:** A step waits for a poll after the write; see [the design](../limiter-feedback.md).

**Test:** `tests/site/test_limit_loop.py`, `test_site_settles_within_its_range_with_any_devices`.

**Cost:** Steps that move a polled device are up to two poll periods further apart.
