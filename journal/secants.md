# Secants, and when a large district asks everyone

## Problem
At 40,000 sites a warm solve took about 30 rounds and a drift solve up to 58. The target of 15 s allows about 20, with few full ones.

## Method
The problems and warm starts of `benchmarks.rounds` were recorded once, and each variant replayed them with the real search and local solvers. The harness is not committed.
One solve's rounds move by a third with any change, and a mean of twelve by about 5%.

## Where the rounds went
Means over rolls and drift solves, at 8659f1c1. None had a release, a revision or a failed closing.

| Sites | Solves | Search | Closing | Slowest | Full rounds | Bids per site |
| --- | --- | --- | --- | --- | --- | --- |
| 400 | 12 | 20.2 | 3.1 | 54 | 3.6 | 7.6 |
| 400, limited or nested feeders | 12 | 18.8 | 2.8 | 45 | 9.7 | 14.5 |
| 4,000 | 11 | 17.2 | 5.7 | 38 | 2.3 | 4.5 |
| 4,000, limited feeders | 2 | 24.5 | 7.0 | 33 | 5.5 | 13.4 |
| 16,000 | 3 | 18.7 | 6.7 | 31 | 2.0 | 3.9 |

So closing is a quarter of a large solve, and the tail is all search. The traces showed four causes.

1. **Stores tie prices together.** Their steps count in every interval, but they ignore a common change. A common price moved by a seventh of what its imbalance needed.
2. **The standing answers were renewed by rotation.** At 16,000 sites the prices were right after 7 rounds, and the next 8 only asked 850 more sites each.
3. **A full round came too late.** The rule counted bids alone, so 40,000 sites had 17 active rounds before each.
4. **A congested transformer put all sites into the set**, and from step 80 on every round was full anyway.
