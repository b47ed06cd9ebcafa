# A valid forecast was refused for an additional column

**Found by:** the sites tester, a model

**Symptom:** A forecast with local times was refused if its `utc_offset` was in minutes or seconds. One without a sign,
such as 0, was ignored, so its rows applied an hour early. A single row beside `contract end` was refused with a message
that did not name that column.

**Cause:** The check of [zone cells](bug-time-cells-ignored.md) read only signed offsets in hours.

**Fix:** A numeric offset may be in hours, minutes or seconds. It needs a sign only if its column's name is as vague as
`offset`. The refusal of a [stated end](bug-stated-end-date-ignored.md) names the end's column.

**Left as they are:** Two files are ambiguous, so they stay refused with their cause. One row beside `contract end` may be
a limit that holds until then. `+01:00` beside a time in July may be a fixed label, or data that keeps standard time all
year.

**Test:** `tests/deployment/test_forecast_updates.py`, `test_numeric_utc_offset_is_checked_in_any_unit` and
`test_refusal_of_a_stated_end_names_its_column`.
