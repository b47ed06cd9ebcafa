# The drift looked current although it was minutes old

**Found by** a tester of the dashboard, a model, in Chromium.

**How it showed.** After 5 minutes of an 80 kW step, a page marked "Live" showed 0.2 kWh.

**Cause.** The ledger publishes the balancing account only with a schedule or with bills.

**Fix.** The table and the API have the account's time.

**Cost.** None.

**Test.** `tests/gateway/test_dashboard_figures.py`: `test_held_sites_are_named_and_the_drift_has_its_time`.
