# `payment` read 1.250 as 1.25

**Found by** the files tester, a model, as a lead.

**How it showed.** An amount with a thousands point was recorded at a thousandth.

**Cause.** Amounts may have six decimals.

**Fix.** One to three digits, a point and three digits are refused, with both spellings.

**Cost.** An amount with exactly three decimals needs a trailing 0.

**Test.** `tests/market/test_returned_money.py`: `test_amount_whose_point_may_separate_thousands_is_refused`.
