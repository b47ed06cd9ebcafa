# Containing sites that lie in their bids

The notices, caps, suspects and defaulters below were replaced by [one credit rule](credit-and-clearing.md).

## Problem
A constant vector fits a convex cost, so admission accepted phantom supply and maximum draw. In the prototype
40 sites at maximum draw blocked 24 of 24 solves. Any cure has to leave honest sites alone, although their
ADMM iterates leave the metered range all the time: a third of all honest bids in a two-day-old 400-site
district exceed it.

All figures are from `benchmarks/attacks.py`. *Tight* is a 400-site winter district without standby plant,
attacked after two intervals. *Generated* is `gridquorum scenario generate`, attacked after a day.

## The notice
| Option | Result |
| --- | --- |
| A standing notice, filed before the solve | Not built. The agent cannot know its iterates in advance, so it would announce its devices' range, which reveals them. |
| A separate entry beside the bid | Not built. It travels through another queue, and a bid that overtakes it is a violation by an honest site. |
| **A flag inside the signed bid, with the limits in the request** | No round and no schedule changes (tested bit for bit). 0.09 ms per round for the check, 0.04 ms for the requests. |

An attacker sets the flag too, and the default deposit covers a whole connection, so the notice alone stops
only a careless one. It matters once the cover is gone, after a violation or with an open case.

## Missed promises
A miss is no proof: a load step on a supplier looks like phantom supply at the meter. So a cap is a limit that
the agent obeys, and only a bid past it is flagged. Two cases narrowed which promises are tested, both found by
reasoning and not by a run:

- If an outage makes solves fail, the stale schedule is missed in every interval. A cap would then keep the
  repaired plant out for hours. Only a plan's first interval counts.
- A factory that stops unforeseen would have its draw capped near 0 for its restart. A promise to draw counts
  only beyond the metered range.

## The retry
| Version | What happened |
| --- | --- |
| 1. Hold each site beyond its range at its last row | Published against maximum draw. But in an honest 6-site district that was really infeasible, the failed energy centre ran its heat pump beyond its history, was held at its old row, and **a schedule with supply that did not exist was published**. |
| 2. Limit it instead, in the failing direction only | An attacker that ignores the limit is flagged in the retry: after 0.2 minutes instead of 15. |
| 3. Also hold sites that stopped answering | 40 sites that bid once and left: 3 failed solves of 7 before, 0 of 6 after (tight). |
| 4. Also hold sites whose last answer contradicts their first | Adaptive energy centre: 2 of 7 before, 0 of 6 after. 40 adaptive sites: 4 of 7, then 1 of 6 (tight). |
| 5. Take a short history's range from the last row, not the fallback, and name silent sites | A false fallback had made itself plausible: 3 failures that named no attacker before, none after. |
| 6. Hold a suspect that withdrew supply, at a vector without that supply | Before, it sat at its limit untouched. 40 sites alternating between their extremes: 2 failures of 13 before, 1 after (generated, two intervals of history), but up to 15 honest sites were held. |
| 7. Count only intervals at a scarcity price as failing | The solve ends early, when other intervals have not converged, and those had made the honest suspects. The same run: no failure. |

The rows of versions 1 to 4 were measured with the earlier exchange algorithm, which took 60 to 85 rounds to fail.

With version 7, the generated district published all 1,428 solves of 108 attacks. The tight one failed 17 of 96
in 16 attacks, all in modes in which the energy centre withdraws its supply (`false_fallback`, `flip_bounds`,
`poison_warm_start`). Each failure named an attacker, and the 12 that the central solver judged were infeasible
at the contained vectors. Under version 5, whose contained vector was the last row, `poison_warm_start`
failures counted as feasible there: version 6 changed that definition, not their outcome.

Through 31 real validators, on a loaded machine, 40 sites at maximum draw failed a solve in 1.3 s, which named
all 40, and its retry was published 1.4 s later.

No version can publish when a site consistently withdraws supply that the district needs. That is exactly what
an outage looks like, and version 1 shows the cost of guessing. Not tried: once a failed solve leaves the old
schedule in force, the meter shows whether the site delivers what it had claimed it could not.

### Accomplices inside their range
In the tight district, 40 sites at maximum draw failed 3 solves of 6, which were feasible with all 40 at their last rows.
21 broke their limit and were held, the energy centre among them. The other 19 have a connection no larger than their plausible
range, so they broke no rule, and drew 1.2 MW more heat than the others could supply.

| Option | Result |
| --- | --- |
| Hold every site that moved towards the imbalance | Not built. That was 219 sites, most of them honest. |
| Hold the sites whose mean draw rose by an eighth of their range | Not built. A real rise in demand would get a schedule that its site cannot follow, as in version 1. |
| **The same, only in a solve that has a violator** | 0 failures of 6, after at most 51 rounds. A district without violations is unchanged. |

Attackers that commit no violation avoid this rule, and `join_in_turn` does. They are then exactly sites whose demand rose.

### Defaulters
The tight district still failed 27 of 360 solves, and 6 of the 21 judged were feasible with the attackers at their last rows. They
withdrew supply or raised their draw, and broke no rule.

| Option | Result |
| --- | --- |
| As a last resort, hold every site that moved towards the imbalance | Not built. A real outage would publish supply that does not exist. |
| Hold those whose meter still follows their row | Not built. The meter shows nothing of a failed standby boiler or of a claim 23 hours ahead. |
| Hold a site that offers again what it refused in the last failed solve | Not built. It always costs one failure, and a claim for one fixed hour evades it for a day. |
| Hold a site that departs from its row without having asked for a re-solve | `phantom_ahead:0.1`: 6 failures before, 0 after. `join_in_turn`: 6 before, 2 after. |
| ... from a rise of 1/16 of its range, not 1/8 | `join_in_turn`: 0. Three of its sites had risen by 0.12, so this constant was chosen after seeing them. |
| **... only from a row that it signed without a suspect's limit** | The same, and no honest defaulter |

The last row repairs a mistake. Honest districts whose load quadrupled as the next day entered the horizon had up to 40 defaulters in a
solve, and one published 7 schedules that had failed before: a retry had limited those sites, and their real load then looked like a rise from
that row. With the repair, three such districts have exactly the outcomes that they have without the rule. In one with a smaller rise, and in two
with outages that made them infeasible, no site was ever a defaulter. Letting every held row bind nobody was the other extreme, and silence
in one solve then freed an attacker for the next.

It has a cost: a defaulter is held before it can break a limit, so `always_maximum` with 10 or 40 sites is flagged after 15 minutes instead of at once.

The rule stops a broken or careless site, and makes a deliberate one sign a request. It cannot stop that one: with a single request,
`phantom_ahead:0.1` failed 4 of 4 solves, and its entries are those of an honest site whose plant has failed.

## Keeping a solve open
A shortage postpones forced closing to round 160, but no attack had come near that: the longest took 83 rounds. Two were
written for it, and neither breaks a rule. The runs use 40 attackers on the generated district, with two intervals of history.

| Attack | ms per round | Rounds | Published after |
| --- | --- | --- | --- |
| `join_in_turn`, the last one making the solve infeasible | 100 | 135 and 165 | 30 s |
| | 240 | 135 and 13 | 36 s |
| `pause_closing` | 200 | 105 | 21 s |
| 38 sites of the first, and the two largest of the second | 250 | 200 | 50 s |
| | 400 | 146 | 58 s |

Forced closing at half the timeout bounds the first. Nothing bounded the second but the deadline. Ending all pauses in the last quarter
of the timeout was tried: it changed nothing at 250 ms, and at 400 ms the solve timed out.

`pause_closing` also gained 62,320 in the tight district, which was first put down to market power. That was wrong. With small steps and the large
sites away, the prices swung far from their converged values, and those rounds entered the published mean: heat averaged 0.217 instead of 0.057.

| Change | Gain of 40 sites, tight | Largest price error, 2 of 6 sites | Rounds, 4 of 6 sites | Honest grid connection missing 12 of 30 rounds: worst lost opportunity |
| --- | --- | --- | --- | --- |
| None | 62,320 | 0.281 | 600, a timeout | 0.607% |
| Publish the mean of the rounds before the first pause | Not measured; heat averaged 0.057 | 0.002 | 600 | 0.099% |
| **... and after 27 paused rounds, keep the sites that are away at their last vectors** | 500 | 0.002 | 50 | Not measured again |

With quadratic costs the first change costs a little: the largest price error after a pause rose from 0.0004 to 0.0014. The second waits for the
end of the grace period, or a leader could freeze an honest site by omitting it for four rounds.

## Money
| Rule | Why |
| --- | --- |
| A fee per violation, and reclaiming price gains | Holding the energy centre raises the price of its own held row. It gains about 3,400 in 150 minutes merely by not bidding, so containment alone would be a reward. |
| A fee per solve in quarantine | With the first two rules an equivocating energy centre still gained 1,141, since yesterday's price is an imperfect reference and it commits no second violation. |
| A minimum penalty in a ruling | A reversed or forged meter is billed at its schedule, and so gained 14 to 31 (60 sites) in deviation adders even after restitution. |

The first comparison of bills alone would have been meaningless, because a plan trades 24 hours ahead and a site
that supplies less also burns less fuel. Valuing all energy at the honest run's prices needs no private costs,
and by convexity bounds the gain from above.

## Honest runs
A full-size month takes hours on one core, so its agents were split over four processes that each executed the same blocks.
At 12 sites that gave the same counts as one process. Before the rule for accomplices, four such months (seeds 77 to 80, 13,224
solves) and four of 100 sites (seeds 21 and 22) had no flag, penalty, cap, suspect or failed solve. Neither had two more full-size months
(seed 81, 6,600 solves) before the rule for defaulters. The runs with that rule are in `tests/attacks/README.md`. Two more of 100 sites (seed 94, 6,619 solves)
were clean too, but the command exits 1 for that seed, because no standby boiler had a first run in its autumn.

## Also found
- An honest fallback that a `BoundsChange` overtook was flagged `out_of_bounds`. A fallback is now checked
  against the connection, and clipped when it is used.
- One site could start a solve every minute. Requests are now rate-limited.
- A site can make every solve wait for the grace period. Not waiting for repeat offenders would let a leader
  strip an honest site of that protection by censoring it twice, so the delay stays.
