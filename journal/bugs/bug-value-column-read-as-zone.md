# A column of values was read as time zones

**Found by:** the sites tester, a model

**Symptom:** A forecast with local times was refused if a column such as `zone_min_c` or `price_offset` had a negative
value.

**Cause:** [The check of zone cells](bug-time-cells-ignored.md) took any signed number under a name with `zone` or
`offset` for an offset from UTC.

**Fix:** A column of plain numbers has zones only if its name says so, as `utc_offset` does.

**Test:** `tests/deployment/test_forecast_updates.py`, `test_row_holds_until_its_stated_end`

**Cost:** None.
