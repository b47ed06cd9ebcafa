# Ranges under `von - bis` were one row early

**Found by** the files tester, a model.

**How it showed.** 92 intervals were wrong.

**Cause.** The range's start was kept, but the name marked it as an end.

**Fix.** A range always marks the start.

**Cost.** None.

**Test.** `test_equivalent_file[range_named_from_to]` in `tests/scenario/test_profiles.py`.
