# `trial` converted a profile's units twice

**Found by:** the clients tester, a model

**Symptom:** A column `Price [EUR/MWh]` of 200 was published as 0.0002 per kWh. An agent with `Load (kWh)` refused its
forecast.

**Cause:** The buildings send converted values under the original names.

**Fix:** The agents' configs declare the factor 1 for every column.

**Test:** `tests/deployment/test_trial.py`, `test_agent_does_not_convert_the_units_of_a_column_again`

**Cost:** None.
