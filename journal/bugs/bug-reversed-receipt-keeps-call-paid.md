# A reversed receipt still paid its collateral call

**Found by:** the operator tester, a model.

**Symptom:** After `payment --reverse`, `account` showed 0 instead of 1,440 to pay, and `overdue_call` was not raised.

**Cause:** Each receipt reduced the call for good, and negative payments were ignored.

**Fix:** The receipts since a call are kept beside it, so a reversal restores what they had paid. It [becomes overdue on
time](bug-old-reversal-reopens-call.md) only if it undoes all of those, and cannot be of older ones.

**Cost:** Two more numbers per site in the state.

**Test:** `tests/market/test_returned_money.py`,
`test_reversed_receipt_leaves_the_calls_as_if_it_had_not_been_recorded`.
