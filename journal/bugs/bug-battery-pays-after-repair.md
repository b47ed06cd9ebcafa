# A battery paid for supplying more than its bid, or 1 W less than its row

**Found by** the second plans tester, a model, with 60 random shortages in one process.

**How it showed.** An honest battery paid `failed_solve` in five of them: up to 132 after a plant's repair, and the smallest fee beside its outage.

**Causes.** Supply that a correction has bought contradicts no earlier bid. But settlement read that supply from a sum which every plan of a whole day clears. And a site was liable for the last watt of an imbalance that another site covered within the tolerance.

**Fix.** Settlement compares the row with the one before the interval's corrections, which the credit rule keeps. The list of liable sites ends once the rest is within the tolerance (`claims.py`). The battery now pays in none of the 60.

**Tests.** `tests/market/test_honest_members.py`: `test_store_whose_energy_a_correction_buys_after_a_repair_pays_for_no_failed_solve` and `test_withdrawal_within_the_tolerance_is_not_liable_beside_an_outage`.
