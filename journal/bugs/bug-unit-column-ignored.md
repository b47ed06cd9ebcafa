# A unit in a column or a title was ignored

**Found by:** The tester in the role of an energy manager, a model.

**Symptom:** `Time;load;Unit` with `kWh` in each row was read as kW, so the site bought 45 kW for a load of 180.

**Cause:** Only a name and a row of units were searched.

**Fix:** A column of units and a title count too. If it is unclear which used column they concern, or the units change between rows, the file is refused.

**Test:** `tests/deployment/test_several_senders.py`, `test_unit_in_a_column_or_a_title_is_applied` and `test_column_of_changing_units_is_refused`.

**Cost:** None.
