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
| 4,000, cold; the same with 4% of each round's bids late | 1 | 54; 50 | 13; 11 | | 13; 12 | 23.8; 22.6 |

At 40,000 sites a roll, a drift solve and another roll took 26, 58 and 23 rounds, with 7 full ones and 13.5 bids per site in all. The cold solve took 76.

So closing is a quarter of a large solve, and the tail is all search. The traces showed four causes.

1. **Stores tie prices together.** Their steps count in every interval, but they ignore a common change. In one heat market, the energy centre's store alone had seven times the steps of all others.
2. **The standing answers were renewed by rotation.** At 16,000 sites the prices were right after 7 rounds, and the next 8 only asked 850 more sites each.
3. **A full round came too late.** The rule counted bids alone, so 40,000 sites had 17 active rounds before each.
4. **A congested transformer put all sites into the set**, and from step 80 on every round was full anyway.

A search needs two rounds, and a drift solve two full ones, since a rigid site's bid shows only the price that it was asked at. With one round of closing, that is the limit.

## Each change
The cells are the mean and the slowest of the same 11 solves of 4,000 sites and 12 of 400. The rules were chosen on these.

| Rule | 4,000 sites | 400 sites |
| --- | --- | --- |
| Before | 22.9, 38 | 23.2, 54 |
| Only the renewal at settled prices | 20.4, 30 | 21.4, 49 |
| Only the secants | 19.4, 32 | 19.3, 51 |
| Both | 16.8, 25 | 17.5, 44 |
| ... and twice the maximum weight, against 16.9 and 18.2 in that batch | 15.9, 25 | 17.4, 37 |
| For comparison: every round of the search full, without secants | 19.6, 35 | 19.8, 32 |

- **A round counts as a sixth of a full one.** With a city's share of asked sites at 4,000, that cut the slowest solve from 38 to 31 rounds, and left the mean. It costs 0.3 bids per site.
- **A sixteenth of the sites by their steps.** The drift solve of 40,000 sites fell from 43 rounds and 8.8 bids to 29 and 6.2. Doubling the whole set instead took 83, after a failed closing.
- **No rotation after a failed closing.** In that solve, the new sites of each round kept an imbalance of 500 kW for 44 rounds. The rule's own gain was not measured.
- **Congestion.** A nested district of 1,500 sites went from 21.0 rounds, all full, to 19.3 with 4.0 full. At 400 sites the full rounds fell from 8.2 to 4.3. Asking no members at all took 44.5 rounds at 4,000 sites instead of 24.
- **Closing** at 4,000 sites takes 4.7 rounds with the secants, against 6.1 without. With the search's limit on the extension it oscillated, and failed in 1 of 11 solves.

The secants cost about 13 microseconds for each site that a round uses, which is why it uses an eighth of them.

## Result
The three solves of 40,000 sites now take 15, 29 and 16 rounds, with 5 full ones and 10.3 bids per site in all. The rules were chosen on them too. A cold solve of 16,000 sites takes 53 with 4% of the bids late, and took 67 without any.
The rows below are the manual's, to which nothing was tuned. The cells are before and after.

| Solves | Mean rounds | Slowest | Full rounds | Bids per site |
| --- | --- | --- | --- | --- |
| 30 warm ones of 200 to 400 sites | 19.7, 16.5 | 46, 41 | 5.8, 3.1 | 9.2, 6.9 |
| 6 outages of those | 66.8, 48.2 | 136, 70 | 22.3, 9.0 | 32.7, 19.4 |
| 12 warm ones of 4,000 sites | 20.4, 18.5 | 44, 34 | 2.2, **2.8** | 4.2, **4.7** |
| 3 cold ones of those | 60.7, **66.0** | 62, **97** | 13.0, **15.7** | 22.6, **25.9** |

**So fresh districts of 4,000 sites gain much less than the recorded ones, and ask for more bids.** Two of their cold solves got shorter. The third, `4000:winter:523`, was not traced.

The differential had no violation in 360 solves with active sets forced from 10 sites on, without a fault and with late, missing, stalling and restarting sites, nor in 24 with plant.
Twelve solves of 300 and 400 sites were within 0.004% of the optimum's cost and 1.1% of its prices.

## What failed
| Idea | Result |
| --- | --- |
| Closing in one round, by convex combinations of each site's last bids | The first round left 339 of 440 kW, since no past move had that direction. Extrapolating them made closing fail. |
| Closing with capped steps for dominant sites; smaller first steps; no probes; a smaller set | Failed closings, or no gain |
| A secant for each market and run of intervals | Unstable: up to 200 rounds. A CHP moves in both markets at once, so neither half is a tie. |
| Four secants instead of two | No gain |
| Secants also where a site has not moved | A price between two costs overshot, and took 103 rounds instead of 48. |
| Secants of sites with independent values | No gain at 4,000 sites, and 15 changed transcripts |
| Less weight for the old marginal values of returning sites: always; if rigid; at settled prices; at a large imbalance | 1 to 8 more rounds, or none fewer. I had again taken their pull for the fault. |
| Scaling the standing weights by those of the returning sites | 21.0 rounds against 20.0 |
| No rotation whenever all bids pass | A test's shortage of 3 kW kept its ordinary price. |
| Four times the maximum weight, or one that grows as the price falls | A shorter search, but more failed closings |

**Small districts do without secants.** With them, the median of 60 solves of up to 60 sites fell from 18 to 15 rounds, but one outage took 211 rounds where none had taken over 86. One correction of three sites also missed its test's bound.

## What stands in the way
- **A drift solve of 40,000 sites** takes 29 rounds. Thousands of small sites must move, and a full round is asked at a price that the old marginal values have pulled back. So it needs three full rounds.
- **Closing** takes 7 or 8 rounds there. The last heat is cheap to remove only through the energy centre's bounds, and harder pushes on the others fail test 5.
- **A failed closing** can add 20 to 50 rounds.
- **Limited feeders** at 4,000 sites still take 32 rounds and 13.6 bids per site, against 38 and 16.2.
- In `test_standing_sites_do_not_stall_a_price_between_two_costs`, a shortage of 3 kW is priced only by chance. With seven other seeds it kept the lower price in three before these changes, and in about as many after them. The price is right for a target within the tolerance.
  On a later version, one of 24 seeds did. Its imbalance stayed at 3,000 W for three active rounds, which bars a certificate. Then a full round moved one site by 87 W, so the imbalance was no longer constant, and passed. With 12 kW, which is beyond the tolerance, that seed has the right price.
