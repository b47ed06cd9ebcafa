# `Total (48 h)` was refused

**Found by** the files tester, a model.

**How it showed.** The last row was taken for a timestamp.

**Cause.** A label could have no digit.

**Fix.** A time cell that begins with a word is a label too.

**Cost.** None.

**Test.** `test_equivalent_file[total_with_a_number]` in `tests/scenario/test_profiles.py`.
