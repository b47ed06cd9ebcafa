# A silent site's untraded fallback sheds a neighbour's load

**Found by** the second solves tester, a model. Behind a feeder of 400 kW, a silent site's fallback of 200 kW stays whole, and the plan sheds 100 kW of a neighbour's load that is worth 8.00 per kWh. A fixed load would have cut the fallback.

**Cause.** `plan_fallback_cuts` needs an overload that remains at over half of the maximum price. A search that balances by shedding has none.

**Options.** The bids at the scarce price do not show how much has been shed, so the size of the cut is unknown.
Dropping the whole fallback, like a shift, was rejected by reasoning only: the silent site still draws it, while cheaper loads would take the freed capacity, so the real overload could reach the whole fallback.
Answering for the fallback in every round, as the grid's offer does for a silent connection, would have changed the admission and the certificate.

**Fix.** A *sizing* search repeats the solve with the scarcity price as its limit. Nobody sheds a dearer load in it, so the excess that remains is the smallest cut, and the existing release applies it.
The limit is at least twice the highest import price. Otherwise the grid would supply nothing during a high tariff, and the whole fallback would be cut without any gain.

**Cost.** Two more searches, in a solve in which an untraded fallback adds to a scarce price. A load that is worth less than the limit is still shed.

**Test.** `test_untraded_row_sheds_no_load_at_a_scarcity_price` in `tests/market/test_untraded_rows.py` covers both markets and four ways of being held.
