# Nested feeders

## Problem
With one level of feeders, an 800 kW ring above two 700 kW feeders could not be modelled. Limits on the feeders alone overloaded the ring in 28 intervals, by up to 356 kW. A limit on the ring alone
overloaded a feeder in 13, and a static split of 400 kW each was infeasible. Flat districts had to keep their results and their rounds, and stored cards their signatures.

## Clearing a tree
Each round clears the zones' linear responses exactly ([one level](feeder-clearing.md)). In a tree, a zone's flow at its parent's price `p` is `F(p) = clip(own(p) + sum of the children's F(p), lower, upper)`.

| Option | Verdict |
| --- | --- |
| A multiplier for each limit, updated once per round | Not built. It lost to exact clearing on one level, and would have changed flat districts. |
| Solve each subtree at both of its limits, and pass boxes upwards | Not built. It needs two more clearings per level, and a second pass to find the binding limits, which is ambiguous where a zone has no step. |
| Variable fixing in all pools at once | Chosen. On one level it is the old algorithm, operation for operation. |

Clear a pool as if its unfixed limits did not exist, which gives `p`. Clip its zones from the leaves upwards, and sum the excesses. If the sum is positive, the true flow at `p` is below the target, so the true price is
at most `p`. Take a zone that passes its upper limit at `p`, with no such zone above it in the pool. Each ancestor in the pool is at or below its upper limit at `p`, so its own price is at most `p` too. The zone
therefore stays at its limit, and can be fixed. It then heads a pool of its own. A zone below a fixed one must wait, because that one's higher price may relieve it. A negative sum is symmetric.
The result equals nested bisection in every cell of the test's random trees.

**A pool without a step.** A ring without sites, whose limit is the sum of its children's, can be fixed together with all of them by a rounding error. No cost then determines its price, and the children's
prices are ordered against a stale one. Such a pool joins its parent's.

**A feeder for each market.** A zone for each pair of feeders would have left the kernels unchanged, but the zones would have grown with the pairs, and needed a parent for each market. Ten kernels now read a row's zone per market.

## Money
The first guess was that settlement needed little, since it already asked the tree for each site's price. That held for one plan, but not from plan to plan:

- A feeder that was no longer congested fell back to the district's price, although its parent was congested.
- A feeder whose premium cancelled its parent's was billed at the parent's price.
- Rent went to the nearest congested feeder. Energy that was bought under the ring's premium and sold back under a child's made a deficit for the child, which its sites would have paid.

Rent, caps and the test of congestion are now all relative to the parent.

## Losses
The final run expected each level to lose its share of the flow again, but scenarios, margins and drift count a site's losses once. With 2% and four levels, the two differ by 6% of the flow, and honest meters opened cases.
Losses now count once, in the balance of the site's own feeder. What a parent's balance leaves over is shared by all sites below it.

## Keys and proposals
The layouts of the genesis and the cards are permanent. Parents are named parameters, like the limits, and a card's `feeder` may be a pair. msgspec 0.23 crashes on a union of a constrained string and a tuple of fixed length,
so the pair is a tuple of any length that the card checks.

Two proposals, one to add a feeder and one to move children below it, would leave a check meter with a flow and no sites in between, which is a gap. One proposal therefore inserts it. Every other feeder then keeps its sites,
so no limit, position or margin changes its meaning. A day's final run uses the tree of that day's end, so the new meter is installed from the day's start, as one without readings.

## Results
`python -m tests.oracle.differential --nested --first-seed 5000 --districts 80 --solves 6 --max-sites 100` ran on seeds that nothing was tuned on.

| | |
| --- | --- |
| Solves; infeasible for the oracle too; false failures | 480; 61; 0 |
| Published; certified; overloads | 419; 419; 0 |
| With limits that bind on 2 and on 3 levels of one path at once | 228 and 71 |
| Warm rounds, p50 / p99 | 22 / 122 |
| Largest lost opportunity and price error | 0.026% and 4.3% |
| Cost gaps above 0.1%; the largest; the largest less the slack's value | 97; 0.74%; 0.007% |

**The slack.** The first run showed cost gaps of up to 1% beside lost opportunities of 0.01%, which looked like a weak certificate. It is the 0.1 kW below each binding limit, times its premium, which a costly reserve often sets there.
One level pays the same for each limit. The differential first subtracted the slack's value, and so passed. It now reports `cost of the slack`, and [the slack is a tenth as large](bugs/bug-feeder-slack-misses-cost-bound.md).

**False schedules that were none.** In 17 solves the oracle called a published plan infeasible. Its rows for unlimited sides, at 1e9 kW, made Clarabel diverge. It now omits them.

With late, missing and restarting sites (60 solves each) there was no violation. With a tenth of the sites silent, 16 of 60 solves failed, and the oracle found each infeasible with those sites' held rows. Tight nested limits
leave little room for [a silent site](bugs/bug-silent-member-fills-feeder.md). In 120 random districts with load steps below a ring and a busbar, every metered mean kept every limit.

At 400 sites the generated tree needs as many rounds as one level: 7 to 37 against 8 to 41 in 24 warm solves each. Summing the pools with one numpy call for each parent cost 2.8 ms per round, and a kernel costs 1.1 ms.
Clearing the tree takes 3.1 ms per round, against 0.9 ms for one level. [Performance](../docs/performance.md) has the wall times.

All sites below a congested feeder are in every [active set](active-sets.md), so a congested transformer makes every round full. Nothing above 400 sites has been measured with a tree.
