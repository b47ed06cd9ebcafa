# Five message delays a round

## Problem

200 forced rounds of 400 sites took about 60 s at 20 Mbit/s with ten validators in mixed faults, and timed out with ten down and 2% loss. A round had seven message delays:
request, bid, batch, acknowledgement, proposal, notarize vote and finalize vote. Updates to sites were 51 of the 118 kB that a validator sent per round, and a third of each was a certificate.

## Each change's own gain

The timing model runs the real node and the real site client in virtual time, with the costs of 400 sites, a round trip of 20 ms and 20 Mbit/s per validator:

    python -m tests.simulator.timing --validators 13 --rounds 24 --solves 1 --latency-ms 10 --uplink-mbit 20 --bid-signatures-ms 22 --modes none --seeds 0:2

| Step | Commit | Model, ms per round |
| --- | --- | --- |
| 0.3.0, in solves of 40 rounds | 67cba790 | 186, 189 |
| Requests on notarization, with MACs instead of signatures | b016ab4f | 168, 172; in solves of 24 rounds 169, 171 |
| Bids' signatures checked on arrival | ffbb3deb | 159, 159 |
| Proposals without acknowledgements | 4615b91d | 151, 148 |

The first step's two parts share one message, and were not measured apart. In an earlier prototype on real processes, the smaller update gained 5 ms and the earlier one 14 ms.

Real processes confirm it in a small district, on two cores of a busy machine, with 0.3.0 and the changed code alternating:

    LINK=40,20 PYTHONPATH=benchmarks/link_model python -m benchmarks.resolve --solves 0 --min-rounds 80 --sites 12 --validators 4 --seed 1

Seeds 1 to 3 took 162, 162 and 162 ms a round before, and 121, 123 and 122 ms after, which is two delays of 20 ms less. Every schedule passed its check.

## The slow links of the targets

These are single runs of the model with 31 validators and about 73 rounds, extended to 200 at the pace of their last 30. **They are no measurements of real machines.**

| Faults | Rounds | Last 30, ms each | 200 rounds, s | Target, s |
| --- | --- | --- | --- | --- |
| Ten mixed | 73 in 20.5 s | 225 | 49 | 45 |
| Ten paused, 2% loss, `--retransmission-ms 80` | 74 in 22.6 s | 290 | 59 | 55 |

The model is probably too slow. With that retransmission timeout it gives 0.3.0, without signature checks or a limit on the uplink, 5.66 s for 15 rounds and ten leader changes, which is about 320 ms a round.
Separate machines took 294 ms, and had no filler segments yet.

Under mixed faults, a delaying leader kept its term for 34 rounds of 270 ms, since it stays within the tolerance of `consensus/promptness.py`. Four leader changes then cost 2.5 s.
Leaving the checks on arrival out of that tolerance came later, and took 0.7 s off 200 such rounds with four validators. It still allows for acknowledgements, and its round trip includes the queue of the uplink, so it is the next thing to tighten.

With loss, a bare quorum waits for its slowest member three times. The median validator has half of the bids after 97 ms and all after 183 ms. It votes after 218 ms, the slowest after 264 ms, and the block is notarized after 284 ms.

## Early requests

[`protocol/early_requests.py`](../src/gridquorum/protocol/early_requests.py) has the rules. The options were these:

- **A site answers each notarized request with a higher view.** That was the first plan, and it is wrong. A block can be notarized and nullified, be skipped by a second such block, and still be extended by a third, so
  the finalized request can have the lower view. It would also let `f` leaders ask `f` times in one round. Only the block in the view after the round's opener is early now, which is unique.
- **A bid names a digest of its request.** That needs no view in the market, but costs 32 incompressible bytes a bid, or relies on a truncated hash.
- **Admission compares the views.** A filter before it is smaller, and leaves the exchange unaware of abandoned blocks.
- **The early header as a `Proof` of another kind.** One missed check would then have made a row out of a notarized block. It is a message of its own, which no verifier of finalized data accepts.

A site's own check of convexity discards old answers once later ones are heard. An abandoned block could claim that falsely, so the claim counts only from the next request of the same term on.
A new agent that may have signed before now skips two rounds instead of one, since the round after the finalized one may already be open.

The simulator's `Abandoner` gets blocks notarized in secret and then lets them be skipped. In its first 12 seeds, sites answered 381 early requests and 15 rounds twice, and the ledger rejected 21 abandoned bids.
Three planted bugs, one for each of the site's and the market's checks, are caught.

A relay that is late finds the finalization before the notarization, in about a tenth of the rounds on a saturated LAN. Its sites then get a certificate without MACs. Tagging both votes would avoid that for 3 kB a round, and was not built.

## Proposals without acknowledgements

A relay that sends its batch to the leader alone makes the leader serve it to 30 peers. So the first fetch restores acknowledgements for five solves, and gives the leader one more timeout. Any faulty validator can cause such a fetch,
and bare quorums never waited, so this change gains nothing in either target. It helps healthy districts, most of all distant ones.

## What faster rounds uncovered

- A validator that executed one block for longer than two rounds found two finalizations, kept only the later one, and could not execute that block without its parent. It asked a faulty peer for both, and fell a second behind. It now keeps four.
- On links of 1.4 to 1.5 s, rounds now took just under or just over the wait limit of 5 s, which was restored and exceeded in turn, so leader changes never ended. 0.3.0 did the same at 1.2 s.
  Three single changes failed: a margin, measuring from the previous block, and counting slow terms that others had ended. Together they end the changes by the third term, at five delays from 1.2 to 1.8 s.

## What failed

- **Forwarding each certificate to three peers while the quorum is bare.** With 31 validators the median round went from 285 to 280 ms, and with 13 nothing changed. A lost proposal or batch delays the slowest vote, which no certificate can replace.
- **Duplicating votes and proposals on a second connection** was not built. [An earlier model](bugs/bug-lossy-bare-quorum.md) gained 30 ms a round from it, so it is the next step for lossy links.
