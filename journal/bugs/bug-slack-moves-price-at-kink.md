# Certified prices were 26% from the optimum's behind a full substation

**Found by** `python -m benchmarks.rounds 300:winter:545:nested --steps rdro --check`.

**Cause.** A solve aimed 18.3 kW below the substation's limit, and so did the grid connection's row in force. Under a shift that site pays for leaving its row, so its cost has a kink there.
The optimum at the full limit uses those 18.3 kW, leaves the kink, and has the tariff plus that cost as its price: 0.185 against the published 0.137. The check allows only for the balance tolerance of 10 kW.

**Proof.** With the limits lowered by the slack, the central solver's nearest optimal prices are within 0.3% of all 192 published ones. The sites' lost opportunity was 0.001%.
In a district of two sites, every price from 0.17 to 0.32 is optimal for the lowered limit, and solves end at either. So the price was right for the plan, and is not unique. The members behind the substation pay its own price.

**Fix.** The slack [is now a tenth](bug-feeder-slack-misses-cost-bound.md) of that, and within the tolerance up to a limit of 200 MW. The check is unchanged, so it can still report such a price for a larger limit.

**Tests.** `tests/oracle/test_feeder_slack.py`.
