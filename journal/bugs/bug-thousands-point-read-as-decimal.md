# `1.520` was read as 1.52 in a file with tabs

**Found by** the files tester, a model.

**How it showed.** 36 intervals were 1000 times too low.

**Cause.** Every delimiter but the semicolon implied a decimal point.

**Fix.** Only commas imply it. Otherwise an unambiguous number must show the mark, or the cell is refused.

**Cost.** A file with tabs or bars in which every fraction has three digits and no number is below 1 is now refused.

**Test.** `test_number_that_could_be_a_thousand_times_larger` in `tests/scenario/test_profiles.py`.
