# A ramp behind a feeder made a feasible district infeasible

**Found by** the solves tester, a model. A retry then cut the honest supplier for the whole day and certified a plan 8.3% too dear, and every later roll failed.

**Cause.** Exporting less in one interval holds the ramp back in many others. So the feeder's optimal price was -51, where no cost exceeded 3.50 and `infeasible_price` was 25.60. The overload at that limit counted as a proof.

**Fix.** Before it fails or contains a bid, a solve multiplies its scarce prices and their limit by 64, and continues (`price_limits.py`). A price may now move by a quarter of itself in a round, where it moved by at most 64.
Later solves start from the raised prices, so they need no second search.

| Ramp, cost of shedding | Feeder's premium, in units of account | Rounds of the cold solve and the next two | Certified |
| --- | --- | --- | --- |
| 40 kW, 3.50 | -544 | 158, 17, 41 | Yes |
| 20 kW, 3.50 | -680 | 292, 14, 13 | Yes |
| 40 kW, 12 | Beyond the published limit | 406, 99, 98 | No |

**Rejected, by reasoning only.** A separate search for feasibility, by projections, would be a proof without any price. But the smallest step is 1 W for a unit of price, so costs still move each answer by kilowatts, and it would need multipliers of its own.
A higher limit for every search would make each shortage climb further, and publish a tolerated one at that price.

**Cost.** A real shortage took one more round in each attempt, in three small districts. Sixteen further ramps and loads, half of them with a store, all got the plan of the same limit as a bound, in up to 510 rounds; six were provisional.

**A later fix.** The last row stayed provisional, since no price beyond 1,024 units was published, on the guess that billing's integers hold no more. But bills multiply only capped prices, and the conversion to micros holds 2^40.
That limit is gone, and all three rows are certified.

**Still open.** The evidence is still a finite price. It covers 96 intervals at two thirds of `infeasible_price`, but not a coupling that multiplies a cost by more. A stage with on/off decisions, a correction, and a solve in which a site contradicts itself do not raise the limit.
Ranges, margins and ramps are still released at the ordinary limit.

**Tests.** `tests/market/test_price_limits.py`.
