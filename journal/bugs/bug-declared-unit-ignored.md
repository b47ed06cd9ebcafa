# A declared unit was ignored

**Found by** the files tester, a model.

**How it showed.** `units` and the header said `Consumption`, and the device `consumption`. Every load was planned 4 times too low.

**Cause.** `units` was checked against the header, but looked up by the device's spelling.

**Fix.** Both use the name without letter case and spacing, as columns do.

**Cost.** None.

**Test.** `test_declared_unit_applies_to_every_spelling_of_its_column` in `tests/scenario/test_profiles.py`.
