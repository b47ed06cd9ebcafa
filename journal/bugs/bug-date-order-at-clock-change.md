# A forecast for the day of a clock change was read in the wrong date order

**Found by:** the clients tester, a model.

**Symptom:** The 25 rows of 11/7/27 in New York were taken for 11 July, and refused.

**Cause:** The order with the shorter span won, and a day without a clock change is an hour shorter.

**Fix:** Spans of up to two days count as equal, so the nearness to the plan decides.

**Cost:** None.

**Test:** `tests/deployment/test_forecast_updates.py`, `test_date_order_of_a_clock_changes_day_follows_the_plan`.
