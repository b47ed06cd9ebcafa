# `site savings` reported a loss after a measurement during the day's first solve

**Found by:** the operator tester, a model

**Symptom:** A cold store's saving was -620 instead of 141.

**Cause:** The day's row was stored with the states and the forecast at its adoption. The fixed row then bore violation
costs all day, while the standalone plan adapted.

**Fix:** The row is stored with the inputs that it was bid from. A held row has none, so the day's first own row is
stored.

**Test:** `tests/site/test_savings.py`, `test_day_is_stored_with_the_states_that_its_row_was_bid_from`

**Cost:** A day on which a site never bids has no comparison.
