# Rounds of a bare quorum on lossy links

## Problem

With 400 sites, ten of 31 validators paused, a round trip of 20 ms, 20 Mbit/s and 2% loss each way, 200 forced rounds took 57 s or timed out. The target is 50 s.

## Where the time went

A temporary hook logged every frame and every stage of real processes behind `benchmarks.wan`, on an idle 32-vCPU AMD EPYC. These are means over about 100 rounds of two runs each, in ms since the median validator notarized the previous block.
Each cell has the median validator, the 90th percentile and the last one.

| Stage | Limit | 8659f1c1 | With the probes and the forwarded proposal and certificates |
| --- | --- | --- | --- |
| A relay sends its first batch | 47 | 59 / 79 / 106 | 58 / 73 / 85 |
| ... and its last one, with the late bids | 47 | 87 / 136 / 179 | 77 / 113 / 138 |
| The leader proposes | 79 | 169 | 150 |
| The proposal arrives | 99 | 190 / 199 / 215 | 170 / 177 / 182 |
| The notarize vote leaves | 99 | 208 / 225 / 246 | 181 / 190 / 204 |
| Notarized | 111 | **261** / 280 / 306 | **220** / 234 / 245 |
| Rounds whose window ended with bids missing | | 67% | 42% |
| Bids missing per round | | 6.5 | 1.6 |

The limit has five delays of 10 ms, and no CPU time or loss. It adds a validator's uplink: 22 ms for 55 kB of requests, 22 ms for its batch to 20 peers, 10 ms for the proposal and 2 ms for a vote; and 5 ms for a site's step.
About 25 ms of execution and syncs come on top. One repair by TCP takes 30 ms, and nearly every round has one before the proposal and one after it, so about 195 ms is the least without redundant bytes.

The validators mostly waited. The last ones were last because of **second losses**: a round has about 30 losses on the sites' links, and for two of them the filler, its acknowledgement or the retransmission is lost too.
The 99.8th percentile of a request's delay was 131 to 142 ms, against a median of 24 ms.

## TCP

One process played 20 relays and 380 sites behind the router, with requests of 2,950 bytes and bids of 1,400. This is the mean time until a round's last bid, over 40 to 80 rounds on a busy machine. Runs with visible interference are left out.

| After each write | Floor of the timeout: 20 ms | 200 ms, mean and median |
| --- | --- | --- |
| Nothing | 168 | |
| One filler, as it was | 133, 136 | 261, 292 |
| Three fillers at once | 123 | |
| One filler, a floor of 8 ms, and timeouts that do not back off | 131 | |
| One filler, and BBR | 176 | |
| Further fillers while the kernel is in recovery | 117, 125 | 218, 181 |
| **Further fillers every 12 ms while the write is unacknowledged, from 36 ms on** | 106, 109 | 177, 118 |
| ... from 24 ms on, which doubles their number | 99, 105 | |
| ... from 36 ms on, and `TCP_QUICKACK` on receiving one | 112 | 157, 116 |

`network/loss_probes.py` starts at 40 ms on these links, so that a delayed acknowledgement causes no filler.

## The protocol

The timing model has no fillers: half of its losses stall a link for 200 ms, and about 15 of the 420 links are stalled in a round. These are ms per round with 31 validators, over 18 rounds of two or four seeds. Each row includes those above it.

| Change | Ms | Last vote after the proposal |
| --- | --- | --- |
| Before | 315 | 117 |
| A signed proposal that followers forward to two peers; the leader announces its batches once; a fetch asks a follower first | 302 | 105 |
| Certificates are forwarded to two peers; fetches go by the median round trip | 300 | 105 |
| A later announcement with younger batches; signatures are checked during a fetch | 288 | 91 |
| A batch replaces a status | 279 | 85 |
| An early round's batches share one acknowledgement; repeated announcements | 273 | 85 |
| **Each validator announces to two peers, instead of the leader to all** | 266 | 82 |

The last step also halved the bids that a round lacks, from 5.5 to 2.3 of 93, since the leader now repairs its own links.
Without loss and at 20 Mbit/s, the model's round went from 202 to 209 ms. The model does not send to down peers last, which saves up to 11 ms of a batch's copies.

## Result

31 real validators and 400 sites behind `benchmarks.wan --loss-percent 2`, on an idle 32-vCPU AMD EPYC. The cold solve of `benchmarks.resolve` had 200 forced rounds, and ten validators paused from its third. The commits alternated, and every schedule passed the central check.

| Seconds | Seed 9101 | 9102 | 9103 |
| --- | --- | --- | --- |
| 8659f1c1 | 51.1 | 50.8 | 50.5 |
| With these changes | 44.4 | 44.3 | 45.2 |

The earlier 57 s were measured before the last changes of 0.4.0. The second row includes other changes of the same day, among them the shorter wait for the last minor sites. A validator sends 5% more bytes and uses about 4% more CPU time.
In the model, the second solve of `python -m tests.simulator.timing --modes pause --latency-ms 10 --loss-percent 2 --seeds 0:9` has rounds of 282 to 299 ms, against 331 to 340 ms in four seeds before. The limit is 300 ms, so that margin is thin.
Such a solve has about 15 rounds, all with the full window, and its publication adds about 25 ms to each.
After further changes seed 0 took 305 ms, and four seeds 295 ms on average. A standby of a bare quorum therefore sends a binding row after half a round trip, instead of an allowance. That saved 0 to 190 ms of a solve, and those seeds take 274 to 290 ms.

## Wrong guesses

- **The leader's announcement** seemed the natural source of digests. But the last voter was then the one whose link from the leader had stalled, since it got neither the announcement nor the proposal.
- **The longest round trip of a quorum** timed the fetches. In a bare quorum that is the one with the latest loss, so announcements came too early and named too little.
- **Fetching whatever a peer acknowledges** brought back batches that a block had filtered. The leader proposed them again and every follower had to fetch them. On links of 2.7 s that made the proposal too old.
- **Deferring every acknowledgement to the early round's end** kept batches without bids out of one more block, so that all validators reported them as omitted.
- **A batch as a status in every district** delayed the first statuses after a start, which say who votes.

## Not built

- **Not sending batches to down peers at all.** A peer that missed one restarts the compressed stream for all. Sending their copies last gains the same time.
- **A second connection for every message** would add 44 ms of uplink a round, which is more than the losses cost.
- **Datagrams with parity** would save about two repairs, 60 ms. They need a second transport with its own congestion control, authentication and firewall rule.
- **Tags for acting relays** would save 3 ms of uplink.
