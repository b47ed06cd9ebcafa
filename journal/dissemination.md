# Dissemination of bids

## Problem

A round has 400 signed vectors of about 880 bytes, 350 KB in all, and each of 31 validators needs all of them.

## Options

| Option | Busiest sender per round | Verdict |
| --- | --- | --- |
| Sites send to the leader, which broadcasts the block | *Prototype:* 11 MB, which is 0.9 s at 100 Mbit/s | Cannot meet even 60 s for 200 rounds. |
| Each site sends to all validators | 27 KB per site; 400 socket reads per validator | *Prototype:* 62-109 us per TLS message, so 12-22 ms of receiving per validator and round. |
| Erasure-coded block from the leader | About 1 MB | Two extra message delays, and coding on the critical path. |
| **Relays: each validator broadcasts its 13 sites' bids; the proposal names batches by digest** | *Prototype:* 0.4 MB | Chosen. 30 reads per validator, and even load. |

## Direct sends, measured

The table above came from prototypes outside the product. `benchmarks/direct_sends` (ab2cc8d, removed by 114571f) put both rivals
into the real validator and site, for runs without faults. At a408247, on an idle 32-vCPU AMD EPYC, the variants alternated:

    DIRECT=all LINK=10,100 PYTHONPATH=benchmarks/direct_sends python -m benchmarks.resolve --solves 0 --seed 21

Each cell has three cold solves of 400 sites in seconds. They took 24 rounds unless a count follows, and every schedule passed
its check. The slow links are those of `benchmarks/link_model`.

| Link | Relays | Each site to all validators | Each site to the leader |
| --- | --- | --- | --- |
| One machine | **2.54 / 2.06 / 1.78** | 2.67 / 2.57 / 2.57 | 3.41 / 3.41 / 3.14 |
| 10 ms, 100 Mbit/s | **2.23 / 2.20 / 2.20** | 2.90 / 3.37 (27) / 2.83 | 3.49 (26) / 3.54 (27) / 11.95 |
| 20 ms, 20 Mbit/s | 4.60 (26) / 4.29 / 4.27 | **3.86 / 3.78 / 3.92** | 7.91 (25) / 8.95 (25) / 9.30 (27) |

Per round on one machine. Start-up is included, and is about half of the CPU time in so short a run.

| | Relays | To all | To the leader |
| --- | --- | --- | --- |
| The median validator's CPU, ms | 81-107 | 118-128 | 67-74, and 187-209 on the busiest |
| All site hosts' CPU, ms | 1,250-1,530 | 2,310-2,330 | 1,170-1,260 |
| The median validator receives, kB | 144 | 405 | 161 |
| The busiest validator sends, kB | 267-292 | 269-315 | 5,800-5,860 |

- **Relays stay.** Sending to all costs a validator 20 to 40 ms more per round, and needs 12,400 connections instead of 4,400.
- **Sending to all wins by a tenth at 20 Mbit/s**, which I had not expected. It saves a message delay and the relay's batch delay. But the
  model limits only what a validator sends, and this design moves the load to what it receives: 405 kB take 162 ms at that rate, a
  whole round, and bids cannot be compressed on that path. Separate machines were not tried.
- **The leader's figures on slow links flatter it.** In five of the six runs no validator sent over 0.9 MB a round, so the sites must have
  changed to other relays early on. In the sixth they stayed, and a round took 0.5 s at 100 Mbit/s.
- The prototype of sending to all groups the bids into the batches that relays would have made. With a lost or withheld bid the validators
  would hold different groups, so a real version would also need acknowledgements per bid.

## Availability

A relay can send its batch to the leader alone. Followers would then fetch it from the leader, which for ten such
relays is 3.3 MB per round on the leader's link. Acknowledging only the batches of relays that were caught once
needs a second mode and agreement on who was caught. Instead the leader always waits for a quorum of
acknowledgements. That costs one message delay. An acknowledgement per batch would be 930 messages at the leader, so
a follower sends one message when its collection is complete or its window has ended.

## Censorship

The first design forwarded omitted *entries* to the leader, which would rebatch them. It failed on paper three
times:

1. A bid expires after a few rounds, before a timeout would fire, so a censor would never be accused.
2. If followers may forward many entries, Byzantine forwarders exhaust the leader's own relay budget, honest
   entries wait, and an honest leader is removed.
3. If followers may forward few, junk from colluding sites fills the slots, the censor includes the junk, and the
   victim is never forwarded.

The chosen design works on batches, with two thresholds as in reliable broadcast. A holder reports an omitted batch
to everyone. With f + 1 reports the leader fetches and names it; with a quorum of reports a follower knows that the
leader has seen f + 1, and complains if three more blocks omit it. The rule counts blocks and not milliseconds: with
a 300 ms timeout and 40 ms rounds, a censor could deliver every bid of a victim too late to count and keep its term.

Block time can run 2 s ahead of the voters' clocks, so the grace period for an unheard site is 4 s, and it restarts
with each term. One period that covers ten censors in a row would have made every newly silent site cost over 10 s.

## Closing a round

A fixed window lets a site that answers just before it set the pace. The window is relative to the majority: once
half, and again once 85%, of the awaited sites are in, the rest get a multiple of the time taken so far. A slow site
or relay can stretch a round by that factor at most, and it stops being awaited when it misses the window.

## A block's capacity

Ten relays could each keep 1.3 MB and 128 batches in every pool, and a block holds 2.9 MB and 1,024. They could thus
create more reported batches than three blocks hold, and make an honest leader look like a censor.

| Option | Verdict |
| --- | --- |
| Charge a relay's budget by size | Limits the rate, but not the backlog between two idle blocks, nor the number of batches. |
| Excuse a block that is full | A censor would pad its blocks. |
| Report only a fair share of each relay's batches | Sites that collude with a censor could push a victim's batch out of that share. |
| **Quotas so small that the pools of f relays fit in one block beside a round's bids, and a budget by size** | Chosen (49f3939). With 31 validators and 400 sites a relay has 250 kB and 96 batches. |

Still open, by calculation only: relays that send other batches to each honest validator, and report them to the leader
alone, can have more than a block's worth attested there.

## Vouching

The argument that a quorum of acknowledgements yields f + 1 honest votes held for one batch, not for a block. If two batches
each convince other followers by MAC, only the leader can vote first, the block stalls, and the honest leader is replaced.
The scripted test had passed by the luck of its seed. With seeds 0 to 13 it failed 4 times at 5626d03, for this or a
related cause; I noticed when an unrelated change moved its random draws.

Now a follower that cannot vote tells everyone which of the proposed batches it has authenticated, and f + 1 such statements
or votes suffice for each batch (9579759). A batch that fails its check also stays in the pool, since fetching it again had added
to the leader's lateness. One of the 14 seeds still failed, because a follower's window differed; since 7f1f23d all pass.
