# Liars that bid like a store failed solves at no cost

**Found by** a review of the [stores' exemption](bug-battery-pays-failed-solve.md), which had introduced it.

**How it showed.** One site bid a false need of 200 kW, and offered supply in another interval, which its partner's smaller false need made scarce. Nobody paid or was suspended.

**Cause.** The offer counted as moved power, so the rest of the need did not cover the imbalance. The partner's interval was not examined.

**Fix.** If a site has moved power, the solve has a secondary claim: for the largest imbalance without the moves. Only false needs are liable for it. A solve is charged for the first of its claims that finds a liable site.

**Cost.** Up to two claims per failed roll in the state.

**Limits.** By splitting the lie between two intervals, the pair pays for only half of it. A plant that withdraws supply, and offers a small part of it in another scarce interval, can still pay nothing. It has the bids of a store that could not charge.

**Test.** `tests/market/test_containment.py`, `test_liars_that_bid_like_a_store_pay_once_for_the_failed_solve`.
