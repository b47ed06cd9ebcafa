# The formula of "To pay now" did not add up

**Found by** a tester of the dashboard, a model, in Chromium.

**How it showed.** With an open collateral call the amount was 9.92, and its formula gave 0.

**Cause.** The explanation left out the call.

**Fix.** It has the call. Due dates now have their time too.

**Cost.** None.

**Test.** `tests/gateway/test_dashboard_figures.py`: `test_paying_a_shown_amount_leaves_no_debt`.
