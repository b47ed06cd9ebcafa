# What sets the pace on separate machines

## Problem

200 forced rounds took 14.1 and 14.6 s on the LAN at 0d558f9, against a target of 10 s. The stage times are means over
validators, so they do not say whether the slowest machine, the site hosts or the link is the cause.

## Method

31 virtual machines with 2 vCPUs ran the validators, and six with 8 the sites, in 48 processes. All were AMD EPYC (family 26),
but one Python loop took 141 to 353 ms among the validators' machines, and a sync of 150 kB took 1.6 to 8.1 ms. The LAN's round trip was 2 ms.

A temporary wrapper recorded the start and end of every message's handling, execution, sync and broadcast. The clocks
were aligned by the arrival times of votes. The traced run took 80 ms a round, and two untraced ones 70 and 72 ms.

## A round on the LAN

Milliseconds after the median validator's commit, over 120 rounds.

| Event | Typical validator | Last of 31 |
| --- | --- | --- |
| Requests sent | 1.5 | |
| First and last bid of its sites received | 8 and 17.5 | |
| Its batch sent to all peers | 20 | 40 |
| Last batch received | 47 | |
| Block executed | 58 | |
| Next commit | 80 | |

**The slowest relay of each round sets the pace.** Consensus needs only 21 validators, but the round awaits the sites of
all 31. The last relay is usually still executing the previous block (20 to 35 ms instead of 12), or is syncing and sending its
votes (5 to 10 ms each), when the others have committed. That wait is a quarter of the round.

A validator's sampled CPU time, on six machines: `execute_block` 22%, sending 11%, Ed25519 10%, the event loop's own
reads 10%, log writes 4.5%, and `Throttle.charge` 4%.

## Options

| Option | Evidence | Verdict |
| --- | --- | --- |
| More site hosts | 200 rounds at 10 ms and 100 Mbit/s, alternating: 16.45 and 17.81 s with 128 processes, 16.72 and 17.89 s with 48. | No gain worth the machines. |
| Move the sites off the relays that were recently slowest | Computed from the trace: without the worst 1, 3 or 6, the last batch leaves at 37, 34 or 32 ms instead of 40. | Not built. About a tenth of a round, and it needs a new message from relay to site. |
| Close a round without its last relay | Computed from the trace: 33 ms instead of 40. | Not built. 13 sites would be late in every round, and followers could not predict the block. |
| Remove a leader whose proposal comes long after a follower holds all bids | Under `delay`, followers hold all bids at 60 ms and the proposal comes at 113 ms, so 200 rounds take 29.4 s. | Not built. A relay that sends early to f + 1 honest followers and late to the rest could remove any leader, and a limit on such removals restores today's worst case. |

## Wrong guesses and failures

- **The site hosts looked like the bottleneck**: a process sends its last bid 12 ms after its first request, and its first
  after 3.4 ms. But the relay that the round waits for is late by more than that, for its own reasons.
- **A run with 4,000 sites failed with "the replicas are not identical"**, although no hash differed. The comparison
  kept eight reads of 3.5 MB in flight, so each validator closed the connection at its 16 MiB send buffer, and every retry did
  the same. The number of reads now follows from the largest block.
- The validator on the slowest machine relayed and voted in hardly any round of one run. It received five times the usual
  bytes, so it evidently followed by fetching blocks, and two peers sent twice theirs. The rounds were no slower for it.

## The cost of a delaying leader

200 forced rounds at 6a42cd1, in seconds, on another set of such machines. Under `mix` the first leader has the mode `delay`.

| Link | Healthy, every run | 10 validators down | `--faults mix` |
| --- | --- | --- | --- |
| LAN | 13.5 / 13.9 / 13.9 / 14.5 / 14.7 | 16.6 | 26.5 |
| 10 ms, 100 Mbit/s | 18.9 / 20.1 | 21.9 | Not run |
| 20 ms, 20 Mbit/s | 31.2 / 31.6 / 32.5 | 33.7 | **Failed**: 173 rounds in the solve's 60 s |

Such a leader about doubles a round, so at 20 Mbit/s it can fail a solve that needs more than about 170 rounds. The
re-solves under `mix` on that link needed at most 13.

With the rule for a long solve's pace ([fault-tail.md](fault-tail.md)), at e0d51f1, on a third set with four site hosts instead of six and
a LAN round trip of 3 ms. The `delay` leader now holds back to that rule.

| Link | Healthy, every run | 10 validators down | `--faults mix` |
| --- | --- | --- | --- |
| LAN | 12.9 / 13.1 | 15.7 | 19.9 |
| 10 ms, 100 Mbit/s | 18.9 / 19.9 | 25.9 | 26.4 |
| 20 ms, 20 Mbit/s | 35.2 / 37.4 | 43.5 | 57.6 |

- The solve at 20 Mbit/s now ends, with 2.4 s to spare. The model in virtual time had predicted 45 s.
- Ten validators down cost 1.2 to 1.4 times a healthy solve, against 1.1 before. With exactly a quorum alive, every round waits for
  the slowest of those machines, so the set of machines may explain it. The two commits were not run on the same set.
