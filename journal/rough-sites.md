# Where the time goes with slow, silent and lying sites

A tester, a model, found that re-solves took 38 s in a district whose healthy ones took 0.5 s. No benchmark had slow, silent and lying sites together, so `benchmarks.resolve --site-faults rough` now has:

| Share | Sites |
| --- | --- |
| 10% | Answer 60 to 300 ms late, as on 4G, and 2% of those answers 500 ms later still |
| 1% | Are among the smallest quarter, and answer 2 to 6 s late |
| 3% | Are silent from the first roll on |
| 2% | Attack, each in another of twelve modes |

The tester's congested district was not kept. Generated districts have mostly linear costs already, and their warm solves take 8 to 21 rounds. `--feeder-limits`, `--nested-feeders` and `--flat` did not raise that, so `--congested` limits
every feeder. Its warm solves took 11 to 31 rounds with two seeds, and its cold ones 50 to 230.

## Before

These are 400 sites and 31 validators on an idle machine with 32 cores (AMD EPYC), at commit 191788b9, with `--steps-per-interval 4`. Each row is one run.

| District | Triggers | To a schedule, p50 / slowest | Certified within 30 s | Time spent solving |
| --- | --- | --- | --- | --- |
| Plain, seed 1, `--minutes 4.5` | 4 | 13.9 / 21.5 s | 2 | 45% |
| Plain, seed 2, `--minutes 1` | 1 | 38.1 s | 0; after 67 s | 94% |
| Congested, seed 1, `--minutes 4.5` | | Stopped after 240 s. In one process, every roll and request of this seed fails. | | |
| Congested, seed 2, `--minutes 1` | 1 | 19.1 s | 0; after 43 s | 71% |

**The limit** is the healthy 0.5 s if no slow site matters. If each of 15 rounds must await a 4G site of 300 ms, it is 4.5 s.

### For whom the rounds waited

A round is charged to the slowest class of site that it awaits. With punctual sites beside it, the collection window ends the round; without them, the round is *paced* and lasts up to 2 s.
The first pair of columns is the real run of seed 1. The others are `benchmarks.slow_sites --sites 400` with seeds 1 to 4, in which a healthy round takes 55 ms.

| Slowest awaited site | Rounds of mean ms | Time | Plain, simulated | Time | Congested, simulated | Time |
| --- | --- | --- | --- | --- | --- | --- |
| Small and late, alone | 91 of 1,507 | 89% | 203 of 2,020 | 84% | 285 of 2,007 | 77% |
| Small and late, among punctual sites | 56 of 121 | 4% | 254 of 105 | 5% | 569 of 99 | 8% |
| 4G, among punctual sites | 64 of 110 | 5% | 184 of 107 | 4% | 365 of 96 | 5% |
| Silent | 17 of 141 | 2% | 72 of 120 | 2% | 89 of 209 | 2% |
| Lying | 6 of 96 | 0% | 170 of 131 | 5% | 700 of 86 | 8% |
| Punctual | 0 | | 12 of 55 | 0% | 0 | |

The simulated runs had a p50 / slowest of 18.7 / 25.2 s and 13.4 / 144 s until a schedule. Of their 16 and 10 triggers, 8 and 2 had a certified plan within 30 s.

### A round by phase

`benchmarks.timeline run` with seed 2 gave these means in ms from a round's opening, as plain / congested. The last three columns are a validator's time in that phase, up to the 90%.

| Phase | Half | 90% | Last | Computing and sending | No core | Waiting |
| --- | --- | --- | --- | --- | --- | --- |
| Sites: last bid signed | 17 / 29 | 25 / 38 | 30 / 44 | | | |
| Own sites' bids relayed | 27 / 42 | 46 / 54 | 338 / 63 | 14 / 22 | 5 / 9 | 3 / 4 |
| Proposal received and executed | 796 / 633 | 801 / 638 | 806 / 643 | 78 / 103 | 31 / 25 | 645 / 462 |
| Vote sent | 802 / 637 | 808 / 643 | 813 / 650 | 4 / 4 | 1 / 0 | 0 / 0 |
| Next round opened | 810 / 645 | 818 / 653 | 825 / 664 | 7 / 7 | 1 / 0 | 2 / 3 |

The median round took 149 and 171 ms, and the slowest 1% over 2.1 s. Disks took about 1 ms. The last relay is the one whose slow site a paced round awaits.

So the machines mostly waited, for the sites that matter least:

1. Rounds that await only the four small late sites take nine tenths of the time.
2. Nearly every other round awaits some site that will miss it, and so takes twice a healthy round.
3. A site that was heard in the last solve and is silent now keeps a solve open for the grace period of 2 s.
4. With some seeds, late agents request ten more solves after each trigger, or one silent site denies every certificate.

## After small sites were detached

Commit f841c1ed has [detached sites](waiting-for-sites.md), [the model of a slow supplier](slow-supplier.md) and [the shorter wait for a round's last sites](collection-tail.md). These are single runs with `--minutes 4.5` on the same machine, and every schedule passed the check.

| District | To a schedule, s | Certified within 30 s | Time spent solving | Rounds among punctual sites | Late or lying site alone | Silent site alone |
| --- | --- | --- | --- | --- | --- | --- |
| Plain, seed 1 | 6.2, 7.6, 8.3 | 3 of 3 | 10% | 207 of 109 ms: 81% | 4 of 1,280 ms: 18% | |
| Congested, seed 2 | 3.9, 7.1, 7.2 | 3 of 3 | 13% | 149 of 147 ms: 63% | 2 of 1,210 ms: 7% | 5 of 2,114 ms: 30%, in one repeat |

The first roll of seed 2 took 3.1 s instead of 38.1 in the plain district, and 5.7 s instead of 19.1 in the congested one. In the plain one, a round's phases were:

| Phase, mean ms | Half | 90% | Last | Computing and sending | No core | Waiting |
| --- | --- | --- | --- | --- | --- | --- |
| Sites: last bid signed | 16 | 24 | 29 | | | |
| Own sites' bids relayed | 24 | 35 | 50 | 13 | 5 | 1 |
| Proposal received and executed | 90 | 94 | 99 | 38 | 1 | 26 |
| Vote sent | 94 | 98 | 104 | 2 | 0 | 0 |
| Next round opened | 101 | 107 | 116 | 6 | 0 | 1 |

The time is now in the number of rounds, which is 26 to 83 for a trigger. The search is asynchronous for a 4G site that is 1 to 5 rounds late, and converges slowly where such a site is marginal.
These experiments ran in `benchmarks.slow_sites` just after sites were first detached, with 400 sites and 12 triggers of seeds 1 to 4:

| Variant | To a schedule, p50 / slowest, s |
| --- | --- |
| The whole mix | 3.8 / 14.4 |
| Without the 4G sites | 2.3 / 4.2 |
| Without the liars | 2.5 / 4.4 |
| The whole collection window for every site | 3.2 / 16.4 |
| The whole window for sites with 1/512 of a market's bounds | 3.1 / 17.3 |
| Detaching a site once it is 2 rounds late, seeds 2 to 4 | 6.7 / 17.2 |
| From round 40 on, awaiting only the late sites, seeds 2 to 4 | 3.0 / 10.3 |

**Wrong guess:** the long solves came from the `oscillate` attacker, which active rounds seldom ask, so that its third violation came only in round 108. Without it, those two solves still took 140 and 143 rounds instead of 207 and 162.
A liar costs little by itself. But a large one's first jump makes the search hard, and late sites then make it long.

## A liar that no retry can contain

In the congested district of seed 1, the attacker `poison_warm_start` is a factory with a connection of 4 MW, behind a feeder of 3.6 MW whose limit counts on its standby plant. The first retry cuts it to its metered range of 2.6 MW,
which still overloads the feeder by 0.6 MW. A bid within that range may not be refused, so the roll fails. Without the slow sites that took 117 rounds, of which three searches preceded the first retry.
The failure is `unconverged` instead of `infeasible`, and names an oscillating site of 59 kW first, because the price limit is not raised while any site contradicts itself. That guess was wrong: [a silent site elsewhere had blocked the next retry](bugs/bug-silent-site-shields-feeder-liar.md).

## Final figures

The baseline 191788b9 and adb33b8d ran alternately on the same machine, with the new seeds 9101 to 9103 and `--steps-per-interval 4`. To save time, the baseline ran only its first roll (`--minutes 0.7`), and adb33b8d ran 4.2 minutes, or 2.7 with the slow supplier.
So only the first rolls compare. The repeats that were open at the end were run to their end.

| Workload | First roll before, s | First roll after, s | All triggers after: p50 / slowest | Certified within 30 s | Time spent solving |
| --- | --- | --- | --- | --- | --- |
| Rough, plain | 12.0, 34.7, 31.7 | 3.5, 13.2, 2.4 | 3.3 / 13.2 s | 10 of 11 | 10 to 13% |
| Rough, congested | 19.8, 56.1, 20.2 | 4.1, 14.4, 3.6 | 6.7 / 14.4 s | 3 of 8 | 16 to 28% |
| Slow supplier | 21.6, 21.6, 19.1 | 7.4, 7.9, 8.6 | 8.6 / 10.8 s | 4 of 5 | 32 to 35% |

**The targets are missed:** 3 / 8 s and 90% certified for the rough mix, of which only the plain district's share holds, and 8 / 40 s for the slow supplier.

- The slow supplier's first plans are now provisional, and the baseline's were certified. A certified plan took 24 to 29 s instead of 19 to 22. With seed 9101, two repeats of 40 s gave none.
  The timed commit lacks two later changes to the model of slow sites, of which d969665f addresses such a divergence. They were not timed here.
- Four runs were stopped after 130 s, two of each version. Three of them have no checked schedule: the baseline's plain 9103 and congested 9102, and the later slow supplier's 9101. All schedules of the other 15 runs passed the check.
- In congested 9102, the first roll is infeasible in both versions, and its retry publishes.

**What stands in the way**

1. Rounds among punctual and 4G sites take 49 to 77% of the time, at 90 to 153 ms each. A trigger needs 17 to 147 of them, since the search is asynchronous for late sites. Shorter rounds only added more of them.
2. Two of the three congested districts had no certified plan after their first drift. Their deniers were not recorded. In one process, silent sites behind congested feeders were the deniers, and a repeat waits 10 s for them. `--site-faults rough-responsive` would separate that, and was not timed.

## Attacks

The [attack table](../tests/attacks/README.md#what-attacks-gain) ran at both commits. These cells improved for the attackers:

| Mode and attackers | Gain before | Gain after | Remark |
| --- | --- | --- | --- |
| `join_closing`, 10 | -194 | +631 | The worst other site loses 110 instead of 3. An earlier table had +648. [Fixed](bugs/bug-bidding-denier-counts-as-silent.md). |
| `join_closing`, the centre | -231 | -203 | |
| `false_fallback`, 10 | -26,389 | -5,327 | |
| `adaptive`, 40 | -14,190 | -8,653 | One feasible solve now fails, and the longest takes 60 s. [Fixed](bugs/bug-contradicting-sites-use-up-solve.md). |
