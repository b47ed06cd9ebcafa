# A price column in pence was read in pounds

**Found by:** the clients tester, a model.

**Symptom:** `site savings` read a tariff's column `price_p_kwh` 100 times too high. Forecasts and scenarios did too, with a warning only above 10 per kWh.

**Cause:** The check of a price column's name knew `pence` and `ct`, but no shorter or joined form without a slash.

**Fix:** All three refuse a name with `p`, `c` or `Rp` before `kWh`, or with `(p)`, `GBp`, `øre` or `eurocent`, unless its unit is known. The message quotes that part of the name.

**Cost:** A name such as `tariff_c_kwh`, whose letter is only a label, must declare its unit.

**Test:** `test_price_whose_name_has_a_minor_unit_must_declare_it` in `tests/scenario/test_profiles.py`, and
`test_tariff_whose_name_suggests_another_unit_must_state_it` in `tests/deployment/test_forecast_updates.py`.
