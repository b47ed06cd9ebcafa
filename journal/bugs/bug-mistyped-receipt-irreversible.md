# A wrong receipt could not be reversed

**Found by** the tester of the market's leads, a model.

**How it showed.** Every correction was refused while the site had debts.

**Cause.** The only negative payment was a payout.

**Fix.** `payment --reverse` cancels a receipt, up to the deposit.

**Cost.** Payments gain a field. What an invoice has already taken of a wrong receipt can be reversed only after the next real one.

**Test.** `tests/market/test_returned_money.py`: `test_wrong_receipt_is_reversed_although_its_site_has_debts`.
