# `statement` needed height 1

**Found by** the operator tester, a model.

**How it showed.** After `move-segments`, no period worked without a validator that had the whole history.

**Cause.** It always read the first header, and bisected from there.

**Fix.** It searches back from the tip. If earlier plans are moved, it says that their trades are proved but not recomputed.

**Cost.** Those intervals take their row and price from the bill.

**Test.** `tests/audit/test_statement.py`: `test_statement_of_the_last_interval_needs_no_moved_height`.
