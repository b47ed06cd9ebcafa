# The limiter counted on power that a battery did not deliver

**Found by:** The clients tester, a model.

**Symptom:** A battery at its own reserve delivered nothing. The site stayed at 450 of 300 kW beside an idle engine, without `site_limit_missed`.

**Cause:** Each step added the set-point less the measured power to the meter, without a time limit.

**Fix:** A step uses the meter alone, and asks no more of a device that has a shortfall. An excess that the meter shows for a minute is a problem. See [the design](../limiter-feedback.md).

**Test:** `tests/site/test_limit_loop.py`, `test_site_settles_within_its_range_with_any_devices` and `test_excess_that_devices_fail_to_remove_is_reported`.

**Cost:** The next device takes over after about 22 s.
