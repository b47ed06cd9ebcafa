# One row for `10:00 - 10:15` held until 11:00

**Found by** the sites tester, a model, in the fixes of the profile readers.

**How it showed.** In an hourly forecast the row got the usual spacing.

**Cause.** A range's end was discarded.

**Fix.** A stated range gives the row's duration.

**Cost.** None.

**Test.** `test_changed_row_holds_only_until_the_end_that_it_states`.
