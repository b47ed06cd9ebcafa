# A feeder's reversed rows set the export price while the district imports

**Found by:** the tester of the corrections' fixes, a model.

**Symptom:** A site of 400 kW had left a feeder of 200 kW and kept drawing. The district imported 335 kW at a price of
0.05, and the grid connection got 11.52 for energy that cost it 16.75. With two such feeders, a load that is worth 0.10
per kWh ran at 297 kW on imports at 0.20.

**Cause:** A side effect of [reversing a feeder's rows](bug-untraded-flow-passes-limit.md). No row contains the departed
site's draw, so the grid connection's row is an export that it does not make. It bids its export price for that row, and
its deviation is billed at the same price.

**Open:** The grid connection would have to price its row plus the untraded flow, which changes a correction's request and
the agent's problem. That was not built. Undoing the reversal would leave the feeder over its limit, which is worse.

**Test:** `tests/market/test_untraded_flows.py`, `test_grid_connection_earns_its_import_price_beside_a_reversed_feeder`,
is expected to fail with an export limit above 0.
