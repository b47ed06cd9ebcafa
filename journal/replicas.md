# A replica that does not vote

## Problem
A site's statement costs a validator some seconds for each day, so 40,000 monthly statements would not fit beside its rounds ([forty-thousand-sites.md](forty-thousand-sites.md)).
The gateway did not help: it keeps one member's latest documents, and its `/v1/proof` forwards each read to a validator.

## Options
None of these was timed.

| Design | Verdict |
| --- | --- |
| A validator without a seat, which syncs as a peer | Peers are the committee's keys, so the protocol would need a new kind of member. |
| A cache in the gateway | Nearly every read of a statement is of one site's own leaf, so nothing repeats. |
| Agents keep the proofs that they receive | It costs writes on an SD card, and does not serve an owner without the agent's disk. |
| **An auditor reads each block, and executes it** | Chosen. It needs no change of the protocol, and reuses `Chain`, `Store` and `answer_read`. Bills are results, which no read returns whole, so it must execute. |

The reader asks the replica only for a given height. Otherwise a replica that lags would end a statement early, and nothing would show that.
In `tests/replica`, a statement through it has the same rows, and the validators answer no read of a past bill, row or entry.

## A wrong guess
I thought that verifying each answer was enough. A reader whose first read named a height knew of no recovery, and accepted a discarded block from the replica. It also trusted the auditors of the genesis. f2498c28 fixed both.

## Not done
It has run only with three sites. It executes on its event loop, so a read waits for a block. It has no status, metrics or systemd unit, does not fetch damaged blocks again, and has not met an upgrade.
