# A store's charging during its site's outage counts as a false need

## Symptom
`python -m benchmarks.honest_runs --sites 24 --events-per-day 6 --seeds 93` exited 1 with `autumn, seed 93: held_in_retry = 1`. On day 13 the grid connection and the hospital's plant failed together for 45 minutes, so every solve was
infeasible by about 3 MW. The hospital was suspended for a false need, and the next solve's retry held it. It had also been suspended after the same outage on day 7.

| The hospital, in the claim's interval | kW |
| --- | --- |
| Row in force | 461 |
| Last bid | 1,231 |
| Metered | 798 |

It had used under half of what it added, which is the definition of a false need.

## Cause
The bid is 232 kW above the hospital's load of about 1,000 kW, and the meter about as far below it. That is its battery's rating. The battery's state was not recorded, but a district of three sites gave a bid of exactly the load plus the rating.
An outage without an expected return makes all intervals scarce, so the battery charges in some and supplies in others, and the worst interval is one in which it charges. Without a new schedule, the agent then stays near its old row, and discharges.

`compute_moved_power` removes such moves from a claim, but sees only rises and falls against the row or against 0. The lost generator raises every interval above both, so no fall is visible.
[An earlier fix](bug-charging-store-claims-need.md) covered only a store without a load.

## Fix of the suspension
`compute_outage_moves` measures the moves around the site's median change in the scarce intervals, up to what it adds in most of them. They do not count as added power in the test for a false need.
A liar that spreads a false need over the scarce intervals can thereby avoid the suspension by using a quarter of what it adds, and not half. It pays as before, except in a secondary claim.

## A failed attempt on the payment
Removing those moves from the claim itself ended the payment too. But twelve cases of [liars that bid like a store](bug-liars-bid-like-a-store.md) then paid nothing: the claim no longer covered the imbalance, and the secondary one was in an interval with an honest bid.
So the site still pays for the part of its bid that its meter does not confirm.

| Other option | Risk |
| --- | --- |
| Let the meter confirm the site's lowest bid of any scarce interval | A liar could bid honestly in one of them. |

**Tests:** `tests/market/test_honest_members.py`, `test_store_that_charges_during_the_outage_of_its_site_claims_no_need`, with these numbers in every interval. The one after it is an expected failure.
