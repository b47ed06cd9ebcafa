# Liars that bid like a store failed solves at no cost

**Found by** a review of the [stores' exemption](bug-battery-pays-failed-solve.md), which had introduced it.

**How it showed.** One site bid a false need of 200 kW, and offered supply in another interval, which its partner's smaller false need made scarce. Nobody paid or was suspended.

**Cause.** The offer counted as moved power, so the rest of the need did not cover the imbalance. The partner's interval was not examined.

**Fix.** If a site has moved power, the solve has a secondary claim: for the largest imbalance without the moves. False needs are liable for it. A solve is charged for the first of its claims that finds a liable site.

**Cost.** Up to two claims per failed roll in the state.

**Limits.** By splitting the lie between two intervals, the pair pays for only half of it.

**A plant could do the same.** It withdrew supply, offered part of it in another scarce interval, and paid nothing. Counting every withdrawal in the secondary claim was tried on 12 honest shortages: a battery paid in one, and a plant's real outage paid more in eight.
Now only a site that has itself moved power is liable, for what it withdraws beyond that, and only if the secondary imbalance exceeds the tolerance. Below it, one watt of a store's losses would have covered the claim.
In 260 random honest districts with a battery, and an outage or a real rise of demand, no site but the failed plant paid. In the 40 that were run under both rules, the plant paid the same. A store that really has less energy than it has sold pays, as a plant in an outage does.

**Test.** `tests/market/test_containment.py`, `test_liars_that_bid_like_a_store_pay_once_for_the_failed_solve` and `test_plant_that_offsets_part_of_its_withdrawal_pays_for_the_failed_solve`.
