# Replacing the grid connection sold its positions at a scarcity price

**Found by** the operator tester, a model.

**How it showed.** The former holder paid 11,500, and a standby generator that never ran received it.

**Cause.** The change held the former holder at 0 and opened a solve before the successor could connect.

**Fix.** The successor takes over the positions with their amounts and rent, and the row, fallback and tariff at which solves hold it. The change opens no solve. A sale to the successor at the last price was considered; it charges the former holder whenever the connection is congested.

**Cost.** The successor inherits a day's trades at its predecessor's prices, and its statement cannot recompute them.

**Test.** `tests/membership/test_forced_costs.py`: `test_replaced_grid_connection_pays_nothing_while_its_successor_is_silent`.
