# `#REF!` up to a file's end was accepted

**Found by** the files tester, a model.

**How it showed.** 92 intervals kept the earlier forecast.

**Cause.** Any cell without a digit counted as not yet published.

**Fix.** Cells with `#`, and words for an error, no longer do.

**Cost.** A feed that ends its columns with `#N/A` is refused with the line.

**Test.** `test_invalid_file` in `tests/scenario/test_profiles.py`.
