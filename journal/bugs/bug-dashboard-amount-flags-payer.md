# A site that paid the shown amount was flagged

**Found by** the operator tester, a model.

**How it showed.** Two of three sites that paid "To pay now" on time got `overdue_call`.

**Cause.** The page rounded to the nearest cent, and the ledger counts millionths.

**Fix.** The page rounds every debt up and the deposit down, and `account` rounds its amounts to pay up. The step is a cent, or up to a whole unit for currencies such as the yen, by the district's unit of account. Forgiving small debts on the ledger would have left money uncollected.

**Cost.** A site pays up to one step more, which stays in its deposit.

**Test.** `tests/gateway/test_dashboard_figures.py`: `test_paying_a_shown_amount_leaves_no_debt`. `test_day_old_district_shows_its_invoice_and_a_gap_in_words` compares the page with `account`.
