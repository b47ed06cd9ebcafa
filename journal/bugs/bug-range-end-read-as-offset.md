# The end of `07:00-07:15` was read as an offset

**Found by** the files tester, a model.

**How it showed.** 11 hours were stretched over 22.

**Cause.** A range needed spaces around its hyphen.

**Fix.** The cells are ranges if in most of them the second time is 15, 30 or 60 minutes after the first. A real offset is constant, so it passes that test in at most three rows a day.

**Cost.** None.

**Test.** `test_equivalent_file[range_without_spaces]` in `tests/scenario/test_profiles.py`.
