# Consensus protocol

## Problem

A solve is 15 to 200 sequential rounds, and a site may answer only a finalized request. The solve time is
therefore rounds x finalization latency. Throughput through pipelining buys nothing. Ten of 31 validators may
be faulty, and the p99 has to hold while they are.

## Options

Figures marked *prototype* were measured before this code base existed, on the peer system or on throwaway
programs. They are not results of this code.

| Option | Message delays to finality | With 10 validators down | Verdict |
| --- | --- | --- | --- |
| PBFT as in BFT-SMaRt 2.0 | 3 | *Prototype:* 200 rounds of ordering alone took 31 s on one 32-core machine, 53 s on a LAN, 222-250 s at 100 Mbit/s. A killed leader stalled it 2.1 s, ten in a row 16.8 s. | A separate view-change protocol, which is where implementations fail; the leader sends every body. |
| Chained HotStuff | 5 to 7 | Needs consecutive honest leaders | Linear message count is worth little at 31 validators; the extra delays cost on every round. |
| DAG protocols | 3 or more | Good | Built for throughput; every validator signs and checks several vertices per round. |
| Simplex, rotating every block | 3 | *Prototype estimate:* about 95 timeouts per 200-round solve | Rejected for the timeouts. |
| **Simplex with stable leaders** | 3 | One nullification per dead leader, once | Chosen. Leader change is the ordinary path, so it is exercised all the time. |

The rules and the safety argument are at the head of `consensus/simplex.py`. The stable-leader variant is that of
Commonware's `consensus::simplex`, whose module documentation was the source for the same-term finalize guard.

## Decisions within Simplex

**Complaints before nullify votes.** A nullify vote forbids its signer to vote finalize for the rest of the term.
With terms of 4,096 views, each validator that timed out once by itself (a pause, a short partition) would be
lost for finalization for up to an hour, and with exactly 21 alive one spurious timeout stalls everyone. Options:

- Commonware reopens the guard once a later finalization of the same term is seen. That needs a quorum without
  the affected validator, so it does not help with 21 alive, and it makes the safety argument inductive.
- Short terms walk through the faulty leaders again and again.
- Chosen: a timeout yields an unsigned complaint that can be withdrawn. The nullify vote follows when f + 1
  validators complain, or when the leader does. It costs one message delay per leader change, and leaves the
  guard in its simplest form. Complaints affect liveness only.

**The proposal carries no result.** If the leader executes first and proposes a header, execution is on the
critical path twice. The proposal names only the context and the batches. Everyone executes at once, builds the
header and votes on its digest, so the 21 signatures still cover the state root, prices and schedule. The proposal
needs no signature and no sync: the connection authenticates it, and the leader's notarize vote is what evidence
of equivocation uses.

**Certificates are not broadcast.** Everyone receives all votes and forms its own. Broadcasting would add 930
messages of 1.4 KB per phase that are nearly always redundant. A validator that lacks one learns so from the next
proposal or from its peers' periodic status, and fetches it. One peer's claim is enough to trigger a fetch, after a
longer delay, because a Byzantine voter can complete a certificate at a single honest validator. A peer that has
fetched is sent new certificates for a while (`fault-campaigns.md`).

**Only a block on a finalized parent carries entries.** The leader has to wait for finalization anyway, since
sites answer only finalized requests. As a rule that followers enforce, it also bounds what an unfinalized chain
can hold.

**Timeouts come from a yardstick that the leader does not control:** the validator's own execution and sync
time, and its round trip to the nearest quorum. Doubling per failed leader would cost 1,023 timeouts for ten in a
row; the scale doubles only after more than f different leaders have timed out, one of whom must be honest.
Comparing with the best pace of earlier leaders, as Aardvark does, was rejected on paper: the pace changes with the
block size and the machine's load, and a slow first leader sets the record.

**Rejoining.** A validator that lost votes reports its voting floor in its status, and its peers then end the
term. Watching the ledger for its nonce instead was rejected: peers can see the nonce under different
finalizations, in different terms, and so disagree on which term has to end.

**Entries do not bind the epoch.** Votes do. A meter's readings are queued while it is offline and must survive a
change of validators, and a bid binds a solve number that never repeats.
