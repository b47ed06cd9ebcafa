# A site that had been paid out was charged a later default

**Found by:** The tester of the operator's tools, a model.

**Symptom:** A leaver's collateral was paid out, and another member then defaulted on its last period. The leaver owed 734.04 without a deposit, and defaulted itself.

**Cause:** Collateral was released with the last final day, about 45 days before a default shows.

**Fix:** Its deposit is blocked from payouts until every period with its energy is cleared. I first kept it required instead, but it could then not pay the last invoice, and that period waited for its grace period. Blocking only the connection's collateral left the tester's leaver 514 short. Giving a leaver no share would let anyone who foresees a default escape it.

**Test:** `tests/market/test_default_shares.py`, `test_collateral_stays_until_every_period_with_the_leavers_energy_is_cleared`.

**Cost:** A leaver waits for the end of its billing period, and for that period's payments.
