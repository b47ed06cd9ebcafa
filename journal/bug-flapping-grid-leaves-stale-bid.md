# A grid agent with a flapping link left a stale bid

**Found by:** the core tester, a model.

**Symptom:** A roll published the grid's bid of 36 rounds earlier, and a price of 0.49 instead of 0.29. In one process, a grid agent that fell silent in a solve and again in its retry gave prices from -256 to 256 against a tariff
of 0.2, or failed a feasible solve. One that fell silent in a correction gave 0 to 0.4.

**Cause:** The grid's offer answered only for an agent without any bid. A solve is [retried once](bug-stale-bid-stays.md) for a lost supplier, and a correction never. After that, the others balanced around the last bid.

**Fix:** In such a search, a bid is discarded after seven missed rounds, and the offer answers (`market/solve/stale_grid.py`).

**Cost:** The site's heat is then held at its row. If its agent returns after a quarter of the timeout, it stays held, and requests the next solve. The rule does not cover a first silence after 20 s, or a supplier without an offer.

**Test:** `tests/market/test_missed_solves.py`, the two tests whose names end in `leaves_no_stale_bid`.
