# Paying the shown invoice blocked all payouts

**Found by** the operator tester, a model.

**How it showed.** Every page said "To pay now 0.00", but the period did not clear.

**Cause.** The same rounding as in [the flagged payer](bug-dashboard-amount-flags-payer.md).

**Fix.** See that entry.

**Cost.** See that entry.

**Test.** `tests/gateway/test_dashboard_figures.py`: `test_paying_a_shown_amount_leaves_no_debt`.
