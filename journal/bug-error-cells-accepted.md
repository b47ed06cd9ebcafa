# `#REF!` up to a file's end was accepted

**Found by** the files tester, a model.

**How it showed.** 92 intervals kept the earlier forecast.

**Cause.** Any cell without a digit counted as not yet published.

**Fix.** Only empty cells, dashes and the usual words for a missing value do.

**Cost.** A feed that ends its columns with another word is refused with the line.

**Test.** `test_invalid_file` in `tests/scenario/test_profiles.py`.
