# Missing and late sites

## Problem
A round cannot wait for every site, yet the published vectors must balance, and a leader must not be able to
shape the schedule by choosing who is heard.

## Prototype results
These figures come from an in-process prototype that preceded this code. Failed solves, of 12 each:

| Option | Failed |
| --- | --- |
| A pure block-coordinate update that leaves silent sites out | 12 |
| Discard late answers | 7 |
| ARock-style delayed increments | 4 |
| Drop a missing site's weight at once | 1 |
| Reuse the last vector | 0, but a cost gap of 0.93% |
| **Assume the reference for 6 rounds, then hold the last vector with no weight; count late answers** | 0, worst gap 0.21% |

Median rounds of the chosen rule, cold / roll / drift, with decay 3/4:

| Fault | Rounds |
| --- | --- |
| 20% of sites missing at random in each round | 61 / 29 / 20 |
| 10% always silent | 45 / 22 / 20 |
| The grid connection missing for 12 of every 30 rounds | 72 / 43 / 26 |
| 10% of sites and the energy centre always 1-3 rounds late | 72 / 37 / 34 |

## Decisions in the state machine
- **Grace covers sites that fall silent during a solve**, not only those never heard. Otherwise a leader could
  admit a site's first, far-from-optimal answer and censor the rest.
- **Grace is measured from the start of the solve or of the term**, not from each site's last bid, so no
  pattern of answers can extend it. A site that was silent at the end of the last solve gets none.
- **Rounds spent in grace neither lower the level nor count towards forced closing.** At 50 ms a round, 4 s
  are 80 rounds, more than forced closing allows.
- **A round waits only for sites that were punctual in the last 4 rounds.** Every 8th round also waits for
  late sites, because a site that is one round behind otherwise never catches up.
- **Only a site's newest bid in a block is used.** An older one would move its reference backwards.

## Own results
`benchmarks/rounds.py` with the oracle, on 4 districts of 40 and 100 sites, 32 solves per fault. Every solve was
published. Warm rounds are median/maximum; the gap and the lost opportunity are the worst of all solves.

| Fault | Warm rounds, `baseline` | Now | Gap now | Lost opportunity, `baseline` | Now |
| --- | --- | --- | --- | --- | --- |
| 20% of bids lost | 19/29 | 10/23 | 0.041% | 1.0% | 0.19% |
| 10% of sites silent | 16/26 | 10/17 | 0.028% | 0.11% | 0.16% |
| 10% and the energy centre 1-3 rounds late | 41/62 | 14/21 | 0.026% | 3.1% | 0.07% |
| The grid missing for 12 of every 30 rounds | 26/60 | 18/29 | 0.032% | 1.7% | 0.47% |

Options for a missing site under the new update, in the floating-point model of `exchange-algorithm.md`. Mean
rounds of a roll, and the worst warm gap:

| Assume | 20% lost | Late | Grid missing |
| --- | --- | --- | --- |
| **It is at its reference and agrees with the price** | 16.1, 0.035% | 22.9, 0.046% | 23.1, 0.18% |
| Its last vector and marginal cost still hold | 15.3, 0.024% | 26.1, 0.034% | 23.9, 0.38% |
| Its last vector holds and it agrees with the price | 15.5, 0.022% | 26.7, 0.048% | 24.9, 0.19% |
| It is at its reference and takes no share | 20.0, 0.039% | 75.8, 2.1% | 28.9, 0.12% |
| The first, and closing pauses whenever 10% of the steps are missing | 20.2, 0.017% | 37.9, 0.014% | 23.2, 0.08% |

I expected the last marginal cost to be the better guess, since it is a true point of the site's cost curve. It
is worse when the site is large. Pausing repairs the cost when the grid is missing, but pausing on every missed
round made a solve with late sites take up to 98 rounds, so closing pauses only from the fourth missed round.

A late answer is weighted by the site's current step, which can have grown 192-fold since its request. Its pull
on the price is therefore limited to 4 widths. That changed the medians above by at most one round.
