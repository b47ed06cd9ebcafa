# The limiter never discharged a battery with an auxiliary load

**Found by:** By the equipment tester, a model, after the first fix.

**Symptom:** A battery with 8 kW of auxiliary load stayed at 0 while the site drew 458 kW at a limit of 300 kW.

**Cause:** The first fix compared a device's power with an assumed 0, and barred every step in the direction of any shortfall.

**Fix:** The first poll is the reference, and a shortfall bars only changes of up to twice its size.

**Test:** `tests/site/test_limit_loop.py`, `test_auxiliary_load_or_dead_zone_does_not_disable_a_device`.

**Cost:** A stuck device can cost one more step of 15 s.
