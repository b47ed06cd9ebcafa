# The reserve of a fallback's cut failed every later roll

**Found by** the second solves tester, a model. The only boiler fell silent, and the heat load was 100 kW lower in the intervals that entered the horizon. Its fallback was cut by 112.6 kW, and every roll failed by 12.6 kW.
The same reserve shed a curtailable load, and passed the export limit of a parent feeder.

**Cause.** Each cut exceeded the excess by an eighth, on the assumption that another site could take that up.

**Fix.** The first cut of an attempt equals the excess. Only a further one has the reserve, of what is left. The search after a release starts from the last plan's prices, so an exact cut did not leave a price at its maximum in any test.
An excess that a stale bid has in traded intervals ends when the held row replaces that bid. It had counted as spread by a store, and made a cut of 165 kW where 99 kW were needed.

**Rejected, by reasoning only.** Returning an overshoot in a further release would publish the roll, but cannot see a load that the reserve has shed in a balanced plan.

**Cost.** A cut row leaves no room for a later rise of the other sites' loads. No release returns a cut, so one that a store's spread excess or a further cut's reserve has made too large stays so.

**Tests.** `test_cut_of_the_only_supplier_leaves_the_load_supplied` and the test after it, in `tests/market/test_untraded_rows.py`.
