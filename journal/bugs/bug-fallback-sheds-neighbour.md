# A silent site's untraded fallback sheds a neighbour's load

**Found by** the second solves tester, a model. Behind a feeder of 400 kW, a silent site's fallback of 200 kW stays whole, and the plan sheds 100 kW of a neighbour's load that is worth 8.00 per kWh. A fixed load would have cut the fallback.

**Cause.** `plan_fallback_cuts` needs an overload that remains at over half of the maximum price. A search that balances by shedding has none.

**Still open.** The bids at the scarce price do not show how much has been shed, so the size of the cut is unknown.
Dropping the whole fallback, like a shift, was rejected by reasoning only: the silent site still draws it, while cheaper loads would take the freed capacity, so the real overload could reach the whole fallback.
The smallest cut needs a search in which the fallback is curtailable at the scarcity price, as the grid's offer answers for a silent connection.

**Test.** `test_untraded_row_sheds_no_load_at_a_scarcity_price` in `tests/market/test_untraded_rows.py` is an expected failure.
