# Active sets

The size of the set, its feeders and its closing have since changed; see [probes-and-closing.md](probes-and-closing.md) and [active-set-per-round.md](active-set-per-round.md).

## Problem
Every validator received, checked and executed a bid of every site in every round, and every site ran its local step and checked a
certificate. At 40,000 sites one such round is over a second of execution alone. Yet a tenth of the sites hold 85% to 95% of the steps
of a generated district, and 60% to 85% in a flat one. A prototype on 0.1.0's solve had cut the answers per site from 12 to 3.3, but
raised the lost opportunity from 0.12% to 0.65%, and had seen no flat district, late bid or liar.

## Design
**An active round is an exchange of its own.** The selected rows are copied once, and the others' vectors are subtracted from the target
and the feeder limits. `observe_round` and `update_exchange` do not know the difference. Only arrays with one integer per site stay whole.

**The standing answers are sums.** Prices got worse in the prototype because closing no longer looked at the standing sites. The error
needs their residual `sum(d |g + p|)` at each round's price, which is a pass over all sites. I first planned such a pass as an audit before
each decision. It is not needed: the residual at `p` is at most that at the full round's price `p0` plus `sum(d) |p - p0|`. So four sums
by zone give an upper bound in every round, the publication rule is unchanged, and whoever is in the set cannot publish prices that the
others' answers contradict. The same bound tells when a full round is due.

**A site that has not answered stays in the set.** So consecutive misses are consecutive rounds, and the relay monitor, the standbys and the
grace period needed only the last round that skipped the site. An unasked site gets no update at all.

## When to ask everyone
All figures are from the real market and planners without consensus, with every rule run on the same problems. They are mean/maximum over
warm solves of four generated districts of 400 sites. `E` is the standing answers' part of the error, in percent of its target.

| Rule | Solves | Rounds | Full rounds | Answers per site |
| --- | --- | --- | --- | --- |
| Always | 32 | 12.4/40 | all | 12.4 |
| While `E` is over 60% of the error (my first guess: ask whoever has the larger error) | 2 | 21/22, against 14.5/18 | 3.5/4 | 5.3 |
| When `E` exceeds 100 | 18 | 17.9/37, against 13.7/27 | 1.3/2 | 3.0 |
| When `E` exceeds 70, or 200 in closing | 19 | 18.3/37, against the same | 1.9/6 | 3.6 |
| When `E` exceeds 70, or 35 after four active rounds | 32 | 13.3/25 | 2.1/5 | 3.4 |
| ... 30 after three | 32 | 12.9/28 | 2.6/6 | 3.8 |
| ... 35 after four, with a fifth of the sites instead of a tenth | 32 | 12.4/23 | 1.7/3 | 3.9 |
| 35 after three, with an eighth | 48 | 12.1/32 | 2.2/8 | 3.5 |
| ... and closing starts at 80% of the target | 48 | 12.4/21 | 2.0/5 | 3.4 |

The first guess failed because the standing error and the active one keep each other up: an outage took 70 rounds instead of 32, with 25
active rounds in a row at ten times the target. The second and third rules stalled with both parts near 55, whose sum never reached 100. One
active round after each full one is worth its cost even far from the optimum: an outage needs 9 full rounds instead of 25, in 27 rounds.

Solves that began closing right at the target hovered around it at small steps, once for 70 rounds, because a few sites' small steps move the
prices more. The margin is 25 at first, and shrinks so that a search that stalls between 75 and 100 still ends.

| Also tried | Result |
| --- | --- |
| Leaving the standing marginal costs out of the price for the next full round | 19.2 rounds instead of 16.4, and 60 instead of 44 after an outage |
| No over-relaxation in that update | No difference |
| Closing with 1/2 or 2/5 per step instead of 5/8 | 13.7 and 14.8 rounds instead of 12.1 |
| Enlarging the steps by 4 or 16; not shrinking them above the target; restarting at 150 | 12.3 to 13.1 rounds, with the same maximum |

## Quick rounds shorten every limit that counts rounds
A bid expired after 12 rounds. With active rounds that would have held a slow site that 0.1.0 waited for, so a full round now counts as three
active ones there. The limits after which the exchange stops assuming that a site moves still count plain rounds.

## Memory
The convexity history was four arrays of all sites, and one missing site made a round copy all four. Merging an active set back would have
copied 520 MB at 40,000 sites. It is now a list of each round's own arrays, which are compacted when half of their rows are obsolete, and
stored as int32 in a large district. A round's requests are kept only for the sites that are late, and its bids for 3 full rounds instead
of 12. Price responses are summed by block, without an array of all sites.

## Accuracy
Closing no longer moves the standing sites, so a schedule ends nearer to the error's target. On paired solves the cost gap was 1.3 to 3 times
that of full rounds. It was worst from a cold start: 0.068%, and 0.095% with binding feeders, against 0.021% and 0.042%. Counting the standing
residual 1.5 times gave 0.039% and 0.087%, for a fifth more full rounds in every solve. A cold solve's first 20,000 bids now go to full rounds
instead, which gives 0.038% with those feeders, and hardly affects a town. At 4,000 sites, four solves had at most 0.028%, and 0.067% of
lost opportunity.

With the energy centre 1 to 3 rounds late, closing wandered for up to 191 rounds, and two solves lost 0.25% and 0.33% of opportunity, against
0.10% and 0.11% with full rounds. Without its largest site the set has few steps, so its prices swing. A closing round that is not a step is now
followed by a full one: 13 such solves lost at most 0.07%, but still took 29 to 180 rounds.

Overdue rounds were all full at first, so that every site could move before a failure. At 40,000 sites that turned every overdue solve into a timeout.

## End to end
`python -m benchmarks.resolve --solves 24 --seed 7`, with 400 sites and 31 validators on a quiet 32-core machine, three times each in turn, at 7f187fe:

| Rounds | Median re-solve | Slowest re-solve | Median round |
| --- | --- | --- | --- |
| All full | 0.57 to 0.70 s | 1.39 to 1.75 s | 94 to 113 ms |
| With active sets | 0.40 to 0.49 s | 0.73 to 0.87 s | 64 to 76 ms |

I had expected a round's fixed cost to leave no gain at this size, and had set the threshold to 1,000 sites. It is now 200; sizes below 400 were not timed.
At 4,000 sites (9e20afa, three runs of up to four solves, with no baseline), drift solves took 2.5 to 3.5 s and the first roll 9.7 to 10.6 s, in 30 rounds.
A process that executed nine rounds of 40,000 synthetic sites peaked at 1.6 GB, of which 0.4 GB was the district before the solve.
