# `site savings` refused a plain tariff file

**Found by** the files tester, a model.

**How it showed.** Every tariff failed at a site whose forecasts declare `units`. A declared `time_marks` would have shifted it silently.

**Cause.** `[forecast]` applied to the tariff's file.

**Fix.** It applies only if the tariff's columns are the forecast's, or are named in `units`.

**Cost.** None.

**Test.** `test_format_of_the_forecasts_does_not_apply_to_a_plain_tariff` in `tests/deployment/test_forecast_updates.py`.
