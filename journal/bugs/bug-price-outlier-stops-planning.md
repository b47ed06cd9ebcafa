# One outlier in a price forecast stopped all planning

**Found by** the files tester, a model.

**How it showed.** With one hour at 999 per kWh every solve failed as a shortage, and nothing named the price.

**Cause.** Only the column's median was checked.

**Fix.** A live agent refuses a grid price at or beyond the district's `infeasible_price`, and names the cell. Clipping it would bid and bill a price that nobody stated.

**Cost.** None.

**Test.** `test_price_that_no_solve_reaches_is_refused` in `tests/deployment/test_forecast_updates.py`.
