# A tiny shortage keeps an ordinary price in a certified plan

## Symptom
One interval lacks a few hundred watts, which only a device at 20 per kWh can remove. These are searches over `LinearSites`, without a ledger, with seeds 0 to 4, or 0 and 3 for 400 sites.

| Sites | Shortage | Verdict | Price | Rounds |
| --- | --- | --- | --- | --- |
| 60 | 100 to 300 W | Certified | 19.9 to 20.1 | 92 to 294 |
| 150 | 100 W | **Certified** | **0.40 to 1.11** | 22 to 141 |
| 150 | 200 or 300 W | Certified | 19.8 to 20.3 | 174 to 342 |
| 400 | 200 W | **Certified** | **0.43** | 27 to 29 |
| 400 | 300 W | Provisional | 10.7 to 14.3 | 480 |
| 400 | 500 or 1,000 W | Certified | 19.9 to 20.0 | 179 to 362 |

The shortage stays in the plan, far within the balance tolerance of 10 kW, and the price is optimal for a target within that tolerance. But it misses the exact optimum's by far more than 5%.

## Cause
Each bid is rounded to a whole watt. So where no site moves, test 3 takes an imbalance of up to half a watt per site, plus `MIN_PERSISTENT_IMBALANCE_W`, for rounding. A real shortage of that size has the same sum.

Until [stalled searches were ended](../fewer-rounds.md), the test of slow swings also applied where no site moves. It left some of these plans provisional after 480 rounds, at prices of 3.5 to 9.9, and certified others at 0.40.

## Options, none built
| Option | Risk |
| --- | --- |
| Allow for rounding by the square root of the site count | Sites with equal devices round alike, so an honest district could stay provisional. |
| Finer bids | A new format. The price would still take hundreds of rounds to climb. |

**Test:** `tests/market/test_search.py`, `test_shortage_that_only_a_costly_device_can_remove_is_priced_at_its_cost[150-100]`.
