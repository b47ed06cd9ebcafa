# A tariff that arrived after its plan left a wrong rent

**Found by** the core tester, a model.

**How it showed.** With its relay paused, an honest connection paid rent in 96 uncongested intervals.

**Cause.** A plan was traded under whichever tariff the ledger had.

**Fix.** A tariff names its solve, and the ledger repeats that solve's and later trades under it.

**Cost.** Tariffs gain a field, and each position keeps its last 8 trades.

**Test.** `tests/market/test_rent.py`: `test_rent_does_not_depend_on_how_many_plans_a_tariff_is_late`.
