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
