# Slow validators, and lost packets

## Problem

With ten validators in mixed modes, a re-solve took up to 2.6 s with 400 sites and 37 to 40 s with 4,000, against targets of 1.5 and 8 s.
`--every-solve` and the campaigns forced a number of rounds, which turned active sets off, so neither had run an active round under a fault. They do now (c0701ee).

Each validator's blocks were then traced in real processes: when half of the bids, the last bid, the proposal and the finalization came. This is an active round of 400 sites, in ms, on a busy machine:

| | Half of the bids | Last bid | Proposal | Finalized |
| --- | --- | --- | --- | --- |
| Healthy | 18 | 29 | 35 | 58 |
| `mix` before | 20 | 52, from the `delay` relay | 120 | 146 |
| `mix` after, all bids in | 25 | 38 | 62 | 107, with a withheld batch to fetch |
| `mix` after, a bid missing | 24 | | 117 | 159 |

Most of the time went to the one `delay` validator. As leader it used 1.25 windows and an allowance in every round, and as a relay 85% of the window.
Ten paused leaders cost 300 ms to detect and 10 to 20 ms for each term, once.

## Changes

| Cause | Change | Commit |
| --- | --- | --- |
| The leader's timeout must cover the worst collection, since one honest complaint and f faulty ones end a term. | **Reports** (`consensus/promptness.py`). A follower that held all bids reports a late proposal. It takes a quorum of reports on one round, so the tolerance can be small. | 7211089 |
| A relay that sends just before the window ends loses no site, since none misses a round. | **Standbys act for a slow relay**, as for one that is down. | 7211089 |
| A solve's last block checks every signature, and gave the next solve of 4,000 sites a budget of 2.6 s. | It no longer counts as a round's work. | 7211089 |
| With f validators down, one that had voted nullify blocked every finalization until a timeout of 0.5 s. | The others end that term at once. | 7211089 |
| A resumed validator counted as up while it was behind, and its sites missed two rounds. | Standbys act for a relay that is over three blocks behind. | cc1f62e |
| A round's messages are single segments, so a lost one waited at least 200 ms. | `TCP_RTO_MIN_US` is 20 ms. | 0116761 |

`delay` reads the new tolerance and stays just within it, so it keeps its term in these figures. Each change's own gain, in seconds of `python -m tests.simulator.timing --solves 1`,
seeds 0 to 2, with 12 or 13 full rounds; a healthy solve takes 1.5 s:

| | Both | Without the reports | Without standbys for slow relays |
| --- | --- | --- | --- |
| `mix` | 2.14 to 2.24 | 3.02 to 3.53 | 2.21 to 2.40 |
| `delay` | 1.89 to 2.03 | 2.54 to 2.66 | 2.31 to 2.35 |
| `withhold` | 3.33 to 3.47 | 3.15 to 3.45 | 3.23 to 3.54 |

With 10 validators, 200 rounds and a 20 ms round trip (28.4 s healthy), both together took `delay` from 44.0 to 34.2 s, `mix` from 36.4 to 32.2 s, and `delay-pulsing` from 41.1 s and 16 terms to 32.6 s and 3.
The other four changes were not measured alone.

## Real processes

`python -m benchmarks.resolve --faults mix --every-solve --solves 8 --seed 71 --no-check` at 2f1a884, alternately with those two rules disabled, on a 32-vCPU machine that ran nothing else. Seconds:

| | Disabled | Enabled |
| --- | --- | --- |
| Median | 1.38, 0.96, 0.89 | 0.86, 0.69, 0.56 |
| Slowest | 30.2 (the host withheld the CPUs), 2.35, 2.76 | 1.75, 1.60, 1.18 |

[The earlier figures](earlier-figures.md#with-faulty-validators) have the other cells. Two checked runs at 5128adf, on a machine so overloaded that a healthy cold solve took 6 s instead of 2, had no wrong schedule in 26.
Their slowest re-solves had 25 and 26 rounds, and took 8.0 s under `mix` and 6.9 s paused. At about 0.12 s a round, such a solve misses the target on an idle machine too.

With separate agents, a 20 ms round trip and 2% loss, ten paused validators made 200 forced rounds **time out** after 204 rounds in 60 s. Healthy they took 39 to 40 s. A bare quorum waits for the slowest of 20 links in
each of three phases, and a third of those phases lose a segment. With a floor of 8 ms at the validators, one such solve took about 50 s, and the next ran at the old pace until it was stopped. So the floor stayed.

## What `mix` still costs

The roofline is the healthy solve, plus one window for each round in which a relay first drops a bid. At 4,000 sites that is an estimated 5 + 1.5 s for 21 rounds, and the measured 9 to 11 s exceed it for three reasons:

- One in six of a slow relay's sites has a faulty first standby, and one such site keeps the round waiting for the relay: 135 ms instead of 85.
- A withheld or equivocated batch is reported two blocks later, and every validator then fetches it and checks its signatures. That is 15 ms at 400 sites and up to 60 at 4,000, in every second round.
- A leader that stays within the tolerance adds 10 to 25 ms a round. When a bid is missing it may use the tolerance beyond 1.25 windows.

## Built, and dropped

| Design | Model | Why not |
| --- | --- | --- |
| Rounds stop waiting for the sites that only a slow relay serves, so that they change relay (9da905b) | `mix`, 20 rounds: 3.58 to 3.74 s, against 3.48 to 3.76 | No gain, though the model's three sites per relay seldom trigger it. It was not measured on an idle machine with 4,000 sites, where it should matter. |
| A site changes relay after one missed round (`MAX_LATENESS = 1`) | `mix`: 2.05 to 2.25 s | Within the noise, and an overload would move thousands of sites. |
| A tolerance of 5 ms and one round trip, instead of 10 ms and 1.5 | `mix`: 2.16 to 2.27 s | No gain, and a relay ended one more honest term in a test. |

## Wrong guesses

- **A standing report** ("this leader is slow") let followers that were lucky in different rounds add up to a quorum, and relays with split MACs removed an honest leader. A report now names its view.
- **Holding all bids means that the leader could propose.** One equivocating relay gave each half of the validators a complete set, and the leader an acknowledged one from neither. Only a block that has all bids is judged that way.
- **A relay is slow if most of its bids are late.** On an overloaded machine up to nine were, in one round. With 40,000 sites standbys still acted for 3 to 5 healthy relays in every full round, for that reason or since
  an event loop stalls for over a second there. It now takes eight late bids for each timely one, in two rounds in a row, and a silence below 0.06 ms per site means nothing (761798b).
- **A second segment after each write**, so that the receiver's acknowledgement reveals a loss, seemed necessary. One socket option did enough for short solves. The second segment would also help before Linux 6.15, and is the next thing to try for the bare quorum.

## Limits

- A relay that is late for the leader alone can have an honest one replaced in an ordinary solve, which it could not before. The tolerance then doubles, and a test bounds that at two terms in five solves. False rejoins could always end a term.
- A leader that omits one batch in each round is judged from the window's end, and a relay that delays only some of its bids looks like a slow site. Both keep the old bound of about 1.25 windows a round.
- Nullifying several terms with one vote was again not built. It would save 0.1 s on one machine and 0.45 s with loss, and the paused cells meet their targets without it.
- On 20 Mbit/s links, ten validators that resume slow the next solve more than their pause did, probably by fetching its blocks: up to 2.2 s, against 1.8 s.
