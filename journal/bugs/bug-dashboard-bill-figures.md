# The dashboard's bill disagreed with the ledger around a final run

**Found by:** By the dashboard tester, a model.

**Symptom:** After a day became final, the account stayed provisional until the next interval's bill. The list of provisional bills stopped at 96 without saying so. A pool's share showed the site's weight as its energy.

**Cause:** The account came from the latest interval's bill alone, and a share's line reused the statement's basis.

**Fix:** The site's answer has the account with any later final day. A note states the sum of the unlisted bills, and a share shows no energy. A day's main lines still show no energy or price, which the statement has.

**Test:** `tests/gateway/test_dashboard_explanations.py`, `check_final_day`.

**Cost:** None.
