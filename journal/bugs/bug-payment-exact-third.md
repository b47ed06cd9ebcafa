# A batch took effect with exactly a third of the owners

**Found by** the operator tester, a model.

**How it showed.** With 6 validators, 2 records sufficed.

**Cause.** The rule asked for one more than may be Byzantine.

**Fix.** It asks for over a third, as documented.

**Cost.** One more signature if the number of validators is a multiple of 3.

**Test.** `tests/market/test_returned_money.py`: `test_batch_needs_over_a_third_of_the_owners`.
