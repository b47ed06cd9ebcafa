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

## Two failed attempts
Both measured a site's moves around its median change in the scarce intervals, up to that median. Both were reverted.

| Attempt | Why it failed |
| --- | --- |
| Remove those moves from the claim | Twelve cases of [liars that bid like a store](bug-liars-bid-like-a-store.md) paid nothing: the claim no longer covered the imbalance, and the secondary one was in an interval with an honest bid. |
| Discount them only in the test for a false need | Any site could avoid the suspension by using 26% of what it added, and not half, since the ledger sees neither an outage nor a store. The honest site still paid, and was still suspended if its outage covered at most 48 of 96 scarce intervals. |

The second attempt passed its test only because the test's outage had been extended from 2 intervals to all 96. The fix's tester, a model, found both faults. The test has its original data again.

A liar can send the same bids and show the same reading as the honest site. A rule that uses only these therefore excuses both or neither.
Letting the meter confirm the site's lowest bid of any scarce interval was not built for that reason: a liar could bid honestly in one of them.

## Fix
The rule asked whether a bid was false, but not whether it had caused the failure. The hospital's 433 kW were liable only because the withdrawn supply left that much of 3 MW uncovered.
Unconfirmed needs now count only if the solve would have balanced without all of them and without the power that counts as moved. The sites that withdrew pay the same parts as before.

A liar gains nothing by this: it is excused only if another site's withdrawal, which is charged, would have failed the solve alone.
The moved power has to count with the needs. Otherwise a liar that bids like a store could leave a few kW for a partner to withdraw, and pay nothing.

**Cost.** One number in each claim. A claim from before the upgrade is charged as before.

**Limit.** If the shortage is no larger than what the site's meter leaves unconfirmed, its bid has failed the solve, and it has the entries of a liar. It then pays.

**Tests:** `tests/market/test_honest_members.py`: `test_store_that_charges_during_the_outage_of_its_site_claims_no_need` has these numbers, and `test_false_need_is_liable_unless_a_withdrawal_alone_fails_the_solve` the boundary.
`test_need_in_all_scarce_intervals_is_false_below_half` fails with the second attempt.
