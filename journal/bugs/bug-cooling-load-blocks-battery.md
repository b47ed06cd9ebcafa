# An auxiliary load that started later blocked a battery

**Found by:** By a further equipment tester, a model, after the second fix.

**Symptom:** A battery's cooling of 15 kW kept it at 0 while the site drew 328 kW at a limit of 300 kW.

**Cause:** A change of power at an unchanged set-point counted as a shortfall.

**Fix:** A settled device's reference follows its power.

**Test:** `tests/site/test_limit_loop.py`, `test_auxiliary_load_that_starts_later_does_not_block_a_device`.

**Cost:** A device that derates is asked once more before the others move.
