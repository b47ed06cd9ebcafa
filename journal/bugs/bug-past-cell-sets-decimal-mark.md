# A remark in a past row chose the decimal mark

**Found by** the files tester, a model.

**How it showed.** A date in a past cell made `1.520` read as 1.52.

**Cause.** The mark was searched for in all text of all rows.

**Fix.** Only numbers count, and past ones only if no later one shows the mark.

**Cost.** None.

**Test.** `test_number_that_could_be_a_thousand_times_larger` in `tests/scenario/test_profiles.py`.
