# A tiny shortage can keep an ordinary price in a certified plan

## Symptom
One interval lacks up to a few hundred watts, which only a device at 20 per kWh can remove. These are searches over `LinearSites`, without a ledger. A cell has the verdict, the price and the rounds.

| Sites | Shortage | Seed 0 | Seed 3 |
| --- | --- | --- | --- |
| 60 | 50 W | Provisional, 19.6, 480 | Certified, 20.0, 451 |
| 150 | 100 W | **Certified, 0.40**, 22 | Provisional, 9.9, 480 |
| 400 | 100 W | **Certified, 0.40**, 24 | **Certified, 0.92**, 408 |
| 400 | 200 W | Provisional, 3.6, 480 | Provisional, 4.3, 480 |

With 200 W at 150 sites, or 500 W at 400, the certified price was right in every seed tried.
The shortage stays in the plan, far within the balance tolerance of 10 kW, and the price is optimal for a target within that tolerance. But it misses the exact optimum's by far more than 5%.

## Cause
Each bid is rounded to a whole watt. So where no site moves, test 3 takes an imbalance of up to half a watt per site, plus `MIN_PERSISTENT_IMBALANCE_W`, for rounding. A real shortage of that size has the same sum.
Only the test of slow swings then sees that the price still rises. It misses a price that rises too slowly, and it does not apply before the damping begins.

## A regression, fixed
[The fix of stalled searches](bug-rounding-stalls-search.md) dropped the test of slow swings wherever no site moves, though its stalls had only 7 to 17 W. All eight searches above were then certified, at 0.40 to 1.11.
The test now applies again to an imbalance beyond `MIN_PERSISTENT_IMBALANCE_W`. No solve of the eight districts below changed its round count.

## A second regression, fixed
With [secants](../secants.md), the search of 400 sites with 200 W and seed 3 converged after 23 rounds, before the moving average could show the rising price, and was certified at 0.40. The full test suite found that.
An imbalance beyond 32 W that stays constant while no site moves now keeps a search going until step 32. That also ends the wrong certificate of 150 sites with seed 0; the table's other cells were not rerun.
The six districts of 200 to 400 sites took 16.4 warm rounds instead of 16.5, and three solves of 4,000 sites were unchanged.

## Options for the rest
The districts are the six of 200 to 400 sites and the first two of 4,000 in [the manual's table](../../docs/performance.md#rounds-at-scale).

| Where no site moves, test 3 allows | Wrong certificates of the eight | Cold `400:winter:503:flat` | Slowest drift solve of each 4,000 sites |
| --- | --- | --- | --- |
| **32 W and half a watt per site (chosen)** | 3 | 79 rounds | 44, 21 |
| 32 W and the square root of the site count | 0 | 480 | 42, 35 |
| 32 W if the imbalance equals the last round's | 0 | 480 | 61, 21 |
| 32 W | Not run | 480 | 76, 27 |

That flat district has constant imbalances of 36 to 116 W at several heat prices. Whether they are rounding was not traced. So each tighter limit leaves an ordinary district's search running to its last step.
Finer bids would need a new format, and the price would still take hundreds of rounds to climb.

**Tests:** `tests/market/test_search.py`, `test_shortage_that_only_a_costly_device_can_remove_is_priced_at_its_cost[150-100]` and `test_price_that_a_tiny_shortage_still_raises_is_not_certified`.
