# 400 agents, each in its own process

## Problem
The launcher's sites share processes, and so one certificate check, one sync and warm caches. It also stops its clock at the row. What a
member waits for is its set-points, and the targets for that are a p99 of 0.8 s, and 10 s for 200 forced rounds.

## Method
`gridquorum trial` with `benchmarks.load_steps`, on 31 virtual machines with 2 vCPUs for the validators, and ten with 8 for 40 agents each. Five agents
share a vCPU, so a millisecond of an agent's CPU time is about five in a full round. The agents' main functions were wrapped with timers. The machines'
clocks differed by up to 22 ms each way, which had at first made some relays look 40 ms late.

Two runs were wasted because the first schedule came after minute 0. It then binds only from minute 15, and until then nothing drifts.

## Where the time went at 083bb2a
34 re-solves took a median of 0.75 s and at most 1.33 s, and 200 forced rounds took 19.6 s.

| Part of a re-solve, median ms | Until the last bid | Until the next request |
| --- | --- | --- |
| From the opening block's time to the first request | | 52 |
| Round 1 | 83 | 130 |
| Another full round | 49 | 98 |
| An active round, of 52 sites | 25 | 64 |
| From the first row to the last set-points | | 158 |

| An agent's work | CPU ms | Wall ms, p50 and p99 |
| --- | --- | --- |
| A round | 4.4 | |
| ... the certificate's 21 signatures | 2.1 | 2.2, 13 |
| ... the local step | 0.65 | 0.66, 12 |
| ... its own convexity check, the signature, the MACs and the send | 0.5 | |
| The sync of the solve's number, on a thread | 0.2 | 2.3, 23 |
| Adopting a row | 5.2 | 32, 86 |
| ... formatting the set-points | 3.2 | |
| ... storing the record, on the event loop | 1.1 | 17, 62 |
| A reading or a measurement, stored on the event loop | 1.6 | 8.9, 70 |

I had suspected the problem's construction in round 1, and the energy centre's step. The first takes 0.3 ms in a drift solve, and the last bid of a
round came most often from ordinary sites of three relays, whose machines waited longest for their hosts. I had not suspected the collector, whose full passes took up to 150 ms.

## The certificate
| Option | Verdict |
| --- | --- |
| Run the local step during the checks | Hides 0.65 ms at most, and nothing when the cores are shared. |
| Check on several threads | Likewise nothing on shared cores. |
| Check f + 1 finalize votes | Unsafe. They show that one honest validator saw a notarization, and the view can still be nullified. |
| Batch verification, or an aggregate signature | No well-kept library has the first. A pairing costs as much as the 21 checks, and each validator would pay it per vote. |
| Ask the f + 1 connected validators whether the block is final | 11 updates per site and round, and the slowest of them decides. |
| **A MAC of each finalize vote for each site (2f1a884)** | Chosen. |

A site and a validator already share a key for the bids' MACs. A valid MAC shows the site that this validator cast the vote, which is all that a
signature shows it, and an agent never passes a proof on. The relay cannot check the tags, so the fallback is per vote: ten liars cost ten checks.
Whoever has stolen a site's bidding key could forge tags for that site, but can already sign its rows.

A tag has 8 bytes, which adds 3 kB to what a validator sends its peers in a round. The tags are for all sites, since a list by asked site would need the
block's state at both ends. A site that has changed relay gets none. Past 2,000 sites there are none: 2 ms no longer count there, and 40,000 MACs would.

The tags also help where sites share a check, since each host then still made one per round. On one 32-vCPU machine with a busy host, 200 forced rounds took
21.7, 16.5 and 15.5 s before 2f1a884, and 15.8, 14.2 and 13.4 s with it, alternating. The site hosts' CPU time per round fell from 490-562 to 413-427 ms, and a validator's did not rise.

## The disk
All of an agent's files but the solve's number now go through one thread, in order (c9cc780). An input is acknowledged, and set-points are served, only
when they are durable, as before. Serving them first would save the two syncs, but a crash in between would replace them by the nearest plan to the row.

The solve's number is still synced in round 1, during the local step. Reserving the next number in advance would make every site sit out a solve after a power cut.

## Standbys' rows
The trace showed 212,000 updates for 69,000 certificates. After every solve all ten standbys sent each site its row, in case its relay had withheld it.
At 40,000 sites that is 13,000 rows per validator and 400,000 for the site hosts, just when a second drift solve often starts.

| Option | Verdict |
| --- | --- |
| The site acknowledges to its standbys | As many messages as before. |
| It acknowledges through its relay, with MACs | Needs another peer message, and falls back to all rows exactly when the sites are overloaded. |
| The site asks after a silence | A site outside the active set hears nothing anyway, and a relay can feed it old headers to reset the timer. |
| **The first standby sends it, and the others if the site is held or asks (fefad22)** | Chosen: 2 rows instead of 11. |

A site whose bid is in the schedule has seen that solve, so it can run a timer from its first request. It asks at once if a header names a schedule whose row it lacks, or if it
leaves a relay that withheld a request. A solve that outlasts the timer costs what every solve did before, plus the requests: 3% of a site host's time in an overloaded run.

## A site host
At 4,000 sites, with 10 validators on 12 busy cores, the hosts' sampled CPU time per drift solve fell from a mean of 14.5 s to 10.6 s with the kernel and without an idle timer per site,
and that of the first roll from 20.0 to 17.6 s. These are single runs under different loads, with other changes between them. The profile is now flat: the step is a fifth, and
receiving, signing with sending, and preparing the next roll are 10 to 25% each.

## Connections at 40,000 sites
An idle connection takes a validator 21 kB, and 29 kB once it has carried a row; a handshake takes 1.3 ms, and a send of 5.5 kB 27 us. So 14,000 connections are 300 to 400 MB,
and a full round's 1,290 updates are about 60 ms, of which the proof's encoding is a tenth. Multiproofs and a shared encoding were therefore not built.

Opening standbys lazily was rejected. A site whose connected validators all lie never learns that a solve has begun, and after ten failures each
survivor would spend 0.8 s on the handshakes of 600 sites. What did hurt was the redialing: every 0.8 s, with a swap of the validator after 3 or 10 s, so 14,000 dialers
asked an overloaded validator for 23 s of handshakes per second. Those times now grow with the district (cd54bd9).

A healthy validator still spent 8% of its loop on handshakes. I had blamed the swaps, but the kernel's source shows another cause: it counts `TCP_USER_TIMEOUT` from the last received packet, so with
a keepalive interval above that timeout, the first probe that is not answered within a second resets the connection. The timeout is now the interval plus 3 s.

A longer backoff was not enough for a restart either. It grows only with the downtime, and an attempt that timed out was repeated at once, so a validator that was back after seconds had
5,000 of its 14,000 connections a minute later. Each redial now waits a random part of a window, counted from the end of the last attempt: 24 s for a site's default relay and 180 s for a standby
at 40,000 sites, and nothing under 1,000. By the handshake's cost that offers a third of a core at most. A test checks that arithmetic; the restart itself was not repeated with it.

## Result at 713ece4
The same machine sizes, another district (autumn, seed 9041), and clocks that were aligned to within 4 ms. The commit also has faster validators and a changed exchange, so only the
agents' own rows, from a quarter of them, are the gain of this page's changes.

| | 083bb2a | 713ece4 |
| --- | --- | --- |
| Re-solves: count, p50 and maximum, s | 34, 0.75, 1.33 | 126, 0.50, 0.73 |
| 200 forced rounds, s | 19.6 | 13.2 and 12.9 |
| Until the last bid of round 1, a full round and an active one, ms | 83, 49, 25 | 29, 27, 12 |
| An agent's CPU ms per round | 4.6 | 2.0 |
| ... for the certificate: the tags | 2.1 | 0.19 |
| ... for the local step: the kernel | 0.79 | 0.44 |
| CPU ms to adopt a row: cached times, and no objects that are only merged | 5.2 | 1.9 |
| Wall ms for which an input blocks the loop, p50 and p99: the disk thread | 8.9, 70 | 0.7, 24 |

The forced rounds miss 10 s. Of a full round's 65 to 70 ms, the median site has answered 10 ms after the first request left and the last after 27, of which up to 12 are the differences
between the relays' finalizations. The rest is the validators'. So agents that took no time at all would save about 15 ms, and only just reach the target.

Ending at the row instead of the set-points would save the block that binds the schedule, 44 ms, and about 30 ms for the adoption. Adopting ahead of that block was rejected in `one-agent.md`.

## From a load step to the set-points
At 7465995, 92 steps of 2 to 4% of the draw were spread over a whole interval: about half alone, and the others just after a solve or in bursts of ten a second apart. To save cores, the validators
shared two machines and the agents three, so a re-solve took 1.1 s. The median step took 6.0 s, of which the meters need 4. Only one took over 8 s: 10.2 s, 2.5 s before the boundary, which waits for the roll.

The report had credited a step to the first solve that opened after it, which in a burst is an earlier step's. It now takes the first one after the meters' 4 s.
