# A departed meter's backlog was never billed

**Found by** the market tester, a model.

**How it showed.** A replaced grid connection was paid for 998 of 1,125 kWh, although all its readings were saved.

**Cause.** A departed meter's spans were dropped before they could correct its estimates.

**Fix.** They correct them for a day after its last interval. The meter is suspended once nothing is awaited, so a later reading is rejected instead of being saved without effect.

**Cost.** A leaver whose meter is silent waits up to a day longer for its collateral.

**Test.** `tests/membership/test_departures.py`, `test_replaced_grid_connection_is_paid_for_its_backlog`.
