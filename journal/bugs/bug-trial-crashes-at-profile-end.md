# A trial crashed when its profiles ended

**Found by:** the clients tester, a model.

**Symptom:** `trial run` exited 1 with a `ForecastError` after 42 hours of the example.

**Cause:** The simulated devices read the scenario's finite profiles.

**Fix:** A building repeats their last day, both for its devices and in the forecasts that it sends.

**Cost:** None.

**Test:** `tests/simulation/test_trial_building.py`, `test_building_repeats_the_last_day_after_the_profiles_end`.
