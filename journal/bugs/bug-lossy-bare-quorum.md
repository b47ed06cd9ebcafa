# 200 rounds time out with ten validators paused and 2% loss

**Found by** the project's own records; see [slow-validators.md](../slow-validators.md). It is fixed; see the end of this page.

**How it showed.** With a 20 ms round trip, 2% loss and ten validators paused, 204 forced rounds took the whole 60 s. Healthy, 200 took 40 s.

**Cause.** Each of the 21 validators needs the batch and both votes of every other, so a phase waits for the slowest of 420 links. One of them nearly always loses a segment. That segment is its write's last, so only a timeout repairs it.

**What was tried.** A model sent only those messages, over real TCP through a TUN device that delays and drops packets. The machine was overloaded, so all times were stretched fivefold, and are scaled back here. Each is one run of 50 rounds.

| Transport | ms per round |
| --- | --- |
| Without loss | 69 |
| As it was | 258 |
| A floor of 8 ms for the timeout, which does not back off | 225 |
| Each certificate forwarded to three peers | 207 |
| **A filler segment after each write** | 204 |
| Fillers, and timeouts that do not back off | 200 |
| Fillers and forwarded certificates | 176 |
| Each message between validators on two connections | 155 |

**Change.** A connection that the kernel's counters show to be distant and lossy sends a filler after each write (`LossMonitor` in `network/loss_probes.py`). The receiver's acknowledgement of the filler reveals a loss after one round trip. Other connections send none.

Real processes ran through the same device in real time: 31 validators, 62 sites and about 62 rounds, with and without fillers side by side, twice, at a load of about 60 on 32 cores. Seconds:

| | Without fillers | With them |
| --- | --- | --- |
| Two solves with ten validators paused | 27.8, 31.2; 25.2, 30.2 | 23.4, 24.9; 19.6, 26.2 |
| The healthy cold solve before them | 28.7; 44.0 | 32.5; 51.2 |

**Cost.** On lossy links a validator used 8 to 15% more CPU time. On that overloaded machine the healthy solve was slower by as much.

**Why it stayed open.** No run has shown 200 rounds of 400 sites within 60 s on such links: one shared machine is too slow for that. A sixth off the 294 ms that were measured on separate machines would give 50 s, which is an estimate. The run that took 57.6 s at 20 Mbit/s under mixed faults had no loss, and gains nothing. The check of every bid's signature adds a calculated 4.4 s to it, so it would probably time out; see the last table.

Forwarding was then built: while `f` peers are down, a validator sent each certificate to its next three peers. In the simulator, whose losses cost up to 200 ms, a round went from 330 to 298 ms with 13 validators (six seeds), and from 447 to 387 ms with 31 (two seeds). Forwarding to all peers gained no more, since batches and bids are lost too. That still misses 300 ms, so it was not kept.

A second connection was then tried in the simulator only: each message between validators arrived by the earlier of two independently lossy paths, at no CPU cost. Fillers were modelled as a repair within 40 ms.
All runs include 22 ms per round for [the check of every bid's signature](bug-forged-bid-accepted.md), which makes this bug worse. Mean ms per round:

| | 13 validators, four seeds | 31 validators, two seeds |
| --- | --- | --- |
| Without loss | 213 | 256 |
| The test's model of loss | 400 | 511 |
| Fillers | 257 | 309 |
| A second connection | 275 | 331 |
| Both | 224 | 279 |

With 31 validators only both together meet 300 ms, and that before the cost of sending and receiving every message twice. The second connection was not built for real processes.

**At 20 Mbit/s.** The simulator has an uplink per validator, on which one of 31 sends 127 kB per round, against 120 kB measured. Seconds for 200 rounds with a 20 ms round trip:

| | Separate machines, 31 validators | Simulator, 7 validators, one seed |
| --- | --- | --- |
| Healthy | 35.2 and 37.4 | 29.7 |
| `f` validators down | 43.5 | 34.3 |
| Mixed faults | 57.6 | 35.9 |
| ... with 22 ms per round for the signatures | Not measured | 39.7 |

So the model is too fast, above all under faults, and only its difference is used: the measured run would take about 61 s.

A prototype checked each site's first bid on arrival, while the round waited for the other batches. The last row fell to 36.5 s, which would give 58 s, and the simulator's tests of timing passed.
It was not kept. It moves work into every round's window, which a leader's allowance does not count, and it could not be run on 31 real validators. Loss would still time out.

**In 0.4.0** the signatures are checked on arrival, and count as the validator's work, and a round has [five message delays](../five-delays.md). That closes the case of mixed faults in the model.
With loss, 13 validators take 272 ms a round if a retransmission timeout takes 80 ms, and 322 ms if it takes the 200 ms of Linux before 6.15. 31 validators take 290 ms with 80 ms, which leaves no margin, so that case stays open.
After the new solve controller and the entry filter, a round with 200 ms takes 283 ms with 13 validators, and 405 ms with 31. Both are from one solve of 13 rounds.
The 283 ms were a lucky seed: with 13 validators, 20 of 24 seeds passed 300 ms, with a mean of 323 ms. After nested feeders and commitment stages it was 22 of 24, with 335 ms and a standard deviation of about 22 ms.

That rise of 12 ms is not established. It was 21 ms on seeds 0 to 7, which raised the suspicion. On seeds 8 to 23 it was 7 ms, with a standard error of 9 ms.
The suspect was the precheck of several batches as one table. The model charges it per signature, so it changes the random draws and not the mean cost. It was not measured alone, and was kept.

**Repair from another peer.** A trace of 13 validators showed about three stalled links a round. A stall holds every later message of its link, but another peer nearly always has that message.
So a bare quorum fetched it. Unlike forwarding and a second connection, that sends nothing until a message is overdue. Seconds for 200 rounds, from the second solve of

    python -m tests.simulator.timing --modes pause --validators 13 --latency-ms 10 --loss-percent 2 --seeds 0:24

| Step | Seeds | Mean, s | Standard error |
| --- | --- | --- | --- |
| Before | 24 | 67.0 | 1.0 |
| Batches and certificates after half a round trip, and the leader fetches acknowledged batches | 1 | 62 | |
| Instead of the leader's fetch, the proposal from each voter at once | 8 | 53.4 | 0.9 |
| **The proposal only once `f + 1` have voted** | 24 | 56.1 | 0.6 |

After the second step, five of the six slowest of 14 rounds waited for a proposal on one of the leader's links, and few for a batch that the leader lacked, so its fetch was dropped.
Asking each voter at once also sent requests on lossless links, where a vote can overtake the proposal. The last row includes a change of the solve's rules, so its difference is not that of the condition alone.
Three of its 24 seeds still take 60.2 to 61.4 s, and 31 validators take 67 s (one seed). The repair has not run on real packets.

**With real packets**, before that repair, 400 sites and 31 validators [took 56 to 57 s](../slow-links.md) in three runs with a floor of 20 ms, and timed out in a fourth on a contended host. With 200 ms they timed out after 182 rounds.

**Fix.** Fillers continue until a write is acknowledged, and a bare quorum [forwards](../../docs/protocol.md#lossy-links) its proposal, its certificates and its batches' digests in a ring. [lossy-rounds.md](../lossy-rounds.md) has the measurements and the costs.
With real packets, 200 rounds take 44 to 45 s. The floor of 200 ms was not rerun at full size.

**Tests.** `tests/network/test_loss_probes.py` and `tests/simulator/test_lossy_links.py`. `tests/simulator/test_link_repair.py` stalls single links.
