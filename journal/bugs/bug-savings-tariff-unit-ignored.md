# `site savings` read a tariff per MWh as one per kWh

**Found by:** the clients tester, a model.

**Symptom:** With the column `price_eur_mwh`, the cost alone was 48,000 instead of 48. A tariff that ended too early was
refused with the end of the first day, which it did cover.

**Cause:** The check of a price column's name ran only for forecasts and scenarios. The message assumed a single plan.

**Fix:** A tariff's column with such a name is refused unless its unit is known. The message names the last day's end.

**Cost:** None.

**Test:** `test_tariff_whose_name_suggests_another_unit_must_state_it` and
`test_short_tariff_is_refused_with_the_end_of_the_last_day` in `tests/deployment/test_forecast_updates.py`.
