# A feeder's reversed rows set the export price while the district imports

**Found by:** the tester of the corrections' fixes, a model.

**Symptom:** A site of 400 kW had left a feeder of 200 kW and kept drawing. The district imported 335 kW at a price of
0.05, and the grid connection got 11.52 for energy that cost it 16.75. With two such feeders, a load that is worth 0.10
per kWh ran at 297 kW on imports at 0.20.

**Cause:** A side effect of [reversing a feeder's rows](bug-untraded-flow-passes-limit.md). No row contains the departed
site's draw, so the grid connection's row is an export that it does not make. It bids its export price for that row, and
its deviation is billed at the same price.

**Fix:** If a threatened feeder's rows are reversed, its untraded flow becomes a shift of the corrected interval, as far as
the grid's own margin shows it. The grid connection's row is then its real import, and it bids its import price. Its export
limit no longer bounds the feeder's relief either: the test's feeder carries 200 kW instead of 433 kW at a limit of 0.

**Not chosen:** Having the grid connection price its row plus the untraded flow would change a correction's request, the
agent's problem and the offer of a silent connection.

**Cost:** That of [the same shift for the grid contract](bug-untraded-flow-passes-limit.md).

**Test:** `tests/market/test_untraded_flows.py`, `test_grid_connection_earns_its_import_price_beside_a_reversed_feeder` and
`test_reversed_feeder_keeps_its_limit_whatever_the_grid_s_export_limit`.
