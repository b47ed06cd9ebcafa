# A used column with a unit in its name was dropped

**Found by:** The tester in the role of an energy manager, a model.

**Symptom:** `timestamp,load,buy (EUR/MWh)` got 204, and the old prices stayed.

**Cause:** The name was too unlike `buy` for the check of spelling.

**Fix:** A missing name that is followed by a unit refuses a forecast or a history, with the remedy.

**Test:** `tests/deployment/test_several_senders.py`, `test_used_name_with_a_unit_is_not_ignored`.

**Cost:** Such a file is refused, not read.
