# About one certified plan in 800 missed the bound on a price

**Found by:** `python -m tests.oracle.differential --first-seed 190001 --districts 200 --max-sites 40`.

**Symptom:** Five of its 2,400 solves miss a check. Three prices are wrong, and the other two misses are errors of the comparison. The third column is the same solve before the changes of [fewer-rounds.md](../fewer-rounds.md).

| District and solve | Miss | Before | Cause |
| --- | --- | --- | --- |
| 190196, 6 | One price is 15% off. | The district missed three checks. | Test 1 exempts an offset as rounding. |
| 190158, 10 | One price is 5.5% off. | No miss | The same |
| 190107, 4 | One price is 7% off. | The district missed a price too. | Test 3 accepts a slow oscillation. |
| 190178, 0 | The cost is 0.13% too high. | The same check failed. | The comparison prices a row's rounding as curtailment. |
| 190170, 5 | A shift is dropped although the oracle finds its price below the threshold. | No miss | The comparison tests all dropped shifts at once. |

## Causes
**Test 1 has no minimum resolution.** It subtracts 2 W divided by the site's step from each offset, so a bid with a small step passes at a wrong price.
In district 190196, a site with a store had a step of 256 W per unit of price. Its offset was 0.0074 against a limit of 0.0011, but 0.0078 counted as rounding. In district 190158, a site with a charger had a step of 128. Its offset was 0.0158 against a limit of 0.0036, and 0.0156 counted as rounding.
Each site would have moved by 10 kW, and was moving by 3 to 5 W a round. That is too much for a probe (2 W), and less than the damping of the weights (8 W).

**Test 3 limits a price's speed, and not its amplitude.** In district 190107, the price oscillates between 0.072 and 0.094 around the optimum of 0.0814, with a period of 30 to 50 rounds. It still does after 300 rounds.
The search ended at 0.0871, near a turning point. The price moved by 0.0004 a round against a limit of 0.00057, on an imbalance of 39 W.

**The comparison charges for rounding.** In district 190178, two loads of 240,212.44 W have rows of 240,212 W. `fit_site` follows the rows exactly, so it curtails 0.44 W for 24 hours at 98.4 and at 58.6 per kWh. That costs 1.67, which is the whole gap.

**The comparison ignores that a peak charge moves.** In district 190170, round 13 drops the shifts of intervals 0 and 1, at prices of 4.8 and 4.9 against a threshold of 1.25. The oracle has 1.13 and 31.87, since interval 1 draws 606 W more and has the whole peak charge.
Without the shift of interval 1, the price of interval 0 is 31.7. A solve without the early release therefore drops the same two shifts, in 116 rounds instead of 32. The early proof is still inexact for intervals that share a constraint, but it caused no wrong result here.

**The comparison also accepts any imbalance at `infeasible_price`.** It replaces the target there by the plan's sum, whatever the sign and the size. With the target of district 160151 moved by 100 kW in either direction, at a tolerance of 5 kW, it reports no violation.

## First options
The first and the last three were applied first. The single solves were replayed from the same state.

| Change | Result |
| --- | --- |
| `OFFSET_ROUNDING_W` of 1 instead of 2 | The errors of 15% and 5.5% become 1.5% and 1.2%, in 115 and 47 rounds instead of 78 and 37. The error of 7% stays. |
| ... and half the limit of test 3 after 80 steps | The error of 7% becomes 7.8%, since the search ends nearer to the turning point. |
| ... or a limit on a price's change over 4 or 8 rounds | It becomes 7.8% or 8.0%. |
| ... or, after 80 steps, a price's range over 16 rounds within 1/32 of its scale | It becomes 0.4%, in 328 rounds instead of 143. That only waits for the oscillation to decay. Damping it was not tried. |
| `fit_site` trades up to 0.5 W at the plan's prices | The cost gap of 0.13% falls below 0.001%. |
| The driver removes the shifts that the oracle finds scarce, and tests the others again | District 190170 passes, and a harmless shift that is dropped is still detected. |
| The comparison leaves an imbalance at `infeasible_price` only with that price's sign, and within the tolerance | District 160151 passes, and both moved targets are violations. |

The first change was also run with the last three on the five districts, 61375, and 190001 to 190030. In those 432 solves it removed all three price errors, for 25.2 mean rounds instead of 24.9, and every plan stayed certified.
District 190107 passes there only because its earlier solves change. The change halves the exempt offset, and does not remove it. It was not measured above 40 sites, where rounding could delay the certificate.
A complete fix would give a site that has room a step large enough to resolve the limit of test 1.

After that, district 190107 ended 4.6% off, but with one of 45 shifts of 0.1 to 4.5 kW in its previous solve, four runs ended 5.7% to 9.7% off.

## Fix
Every variant replayed 4,323 recorded solves of 12 to 40 sites from the same states: those of districts 410001 to 410120 and 420001 to 420250, and of the districts that had been hard before, without four that credit cuts.
The *long* solves are 460 of them that took 45 rounds or more, or had a price over 1.5% off.

**A minimum step.** A request's step is at least 768 W divided by the price plus 0.04, so 1 W is at most 0.28 of the limit of test 1. A bid whose step does not resolve half of that limit counts as distant.
By itself, a minimum of 512 or 1,024 W cost no rounds, and moved the misses to other solves: 61375 was 6.6% or 5.4% off, and 410049 6.0%. Those two were slow swings too.

**Damping.** With linear costs, ADMM's error rotates between the prices and the powers, and a slow rotation hardly decays. Its centre is the optimum. The rows are the long solves, each with the minimum step.

| Rule | Mean rounds | 99th percentile | Prices over 3% off | Worst |
| --- | --- | --- | --- | --- |
| None | 57.3 | 147 | 6 | 6.6% |
| A price's range over the last quarter of the search within 1/32 of its scale | 68.7 | 480 | 6, with 8 plans provisional | |
| From round 32, a restart from the mean prices and references of each 16 rounds | 52.9 | 128 | 2 | 4.1% |
| ... of each 8 rounds | 52.2 | 137 | 10 | 5.5% |
| From round 16, prices and references move 1/8 towards their moving averages | 50.0 | 126 | 2 | 3.7% |
| ... only the references | 46.9 | 129 | 4 | 6.4% |
| ... only the prices | 48.2 | 115 | 2 | 4.6% |
| ... and test 3 limits the distance from that average to 1/64 of the scale | 48.8 | 116 | 2 | 4.3% |
| **... or to 1/128** | 50.1 | 119 | 1 | 4.3% |
| ... to 1/64, with a move of 1/4 | 49.3 | 139 | 1 | 3.2% |
| ... to 1/64, with an average over 16 rounds instead of 8 | 57.4 | 157 | 0 | 2.7% |
| ... to 1/64, from round 10 or 24 | 50.1 or 49.2 | 140 or 122 | 1 or 3 | 4.9% or 4.6% |

I had expected that the references need damping too, which costs an array of all sites. The prices alone suffice. A move of 1/4 left one of all solves without a certificate.
On all solves, the chosen rules take 22.2 rounds instead of 22.3, and 85 instead of 92 at the 99th percentile. One price is over 3% off instead of 6, and the worst is 4.3% instead of 7.3%.

No test of bids can bound every price: one that is a small difference of many others multiplies their offsets by a factor that only the sites' equipment determines. So the bound of 5% remains a measured one.

**Two faults of the damping** showed only outside those solves.

- It rounded down, which kept a converged price in a cycle of one unit. With 2,684 MW of steps, one unit is 160 W, so the cold solve of `400:winter:503:flat` failed test 3 for 480 rounds. It now rounds towards 0, and that solve takes 76.
- It went on while the grid connection missed 12 of every 30 rounds. Only 73 of 84 such solves were certified instead of 83, in 148 rounds instead of 50. It now needs 16 steps in a row, which gives 83 in 52 rounds.
  So a search in which large sites keep missing rounds has neither the damping nor its test.

Two runs of 2,400 fresh solves, from seeds 430001 and 440001, had no price over 4.7% off, apart from [plans that credit cuts](bug-credit-cuts-certified-plan.md).

**Tests:** `test_small_step_hides_no_offset_as_rounding` and the three tests after it in `tests/oracle/test_differential.py`, and the last two of `tests/market/test_certificate.py`.

## Second reading of the three corrections
| Correction | Right? | As strict? |
| --- | --- | --- |
| An imbalance at `infeasible_price` | Yes | Stricter. A wrong imbalance still showed only through its cost, so the differential now checks the balance itself. |
| A row's rounding is traded at the prices | Yes, since a row stands for any power within 0.5 W | Slightly looser, as it must be: in 40 cold solves it lowered the cost gap by a median of 0.0006 and at most 0.009 percentage points. |
| Dropped shifts are tested in turn | Yes, since the market also drops them in turn | Looser only where a shift is scarce once others are gone. As before, a shift that is infeasible, or that Clarabel gives up on, excuses all that were dropped with it. |

Before and after them, the differential never checked that a row can be followed. A row that missed its devices by 484 kW in one interval passed, since it was costed at the nearest draw that they can make.
That is now a violation.
