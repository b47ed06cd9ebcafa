# Discarding entries at execution

**Problem.** Every validator stored every ordered entry, so [one faulty validator](bugs/bug-faulty-validator-fills-disks.md) could add 125 GB a day at 400 sites. Three prototypes had refused whole batches before the vote,
and in each one key's debt delayed other keys.

**Design.** Execution first filters the block by the replicated state; [the manual](../docs/storage.md#what-a-block-keeps) has the rules. Three choices carry it.

1. *The header covers only the retained batches.* The filter is idempotent, so a stored block replays to its own header. The archive, catch-up, proofs, reads and the audit needed no change, and neither did blocks of earlier releases.
2. *Only a fresh entry uses its signer's quota.* Executing it makes it stale, so nobody can charge a key twice. Bids need no bucket at all, since the rounds bound them. That keeps a round's path free of Python loops.
3. *Somebody else pays for a stale entry:* a small shared quota, or the signer of a `ResendRequest`.

**Result.** Four validators and three sites ran in the simulator, and `DiskFiller` sent forgeries, copies and its own disputes. MB of entries stored:

| The faulty validator | After 60 s, unfiltered | After 120 s, unfiltered | After 60 s, filtered | After 120 s, filtered |
| --- | --- | --- | --- | --- |
| Relays | 12.9 | 25.1 | 1.65 | 1.69 |
| Leads | 12.6 | 24.4 | 1.66 | 1.70 |

Of the filtered total, 1.6 MB are the bursts of its own quota and of the two shared ones. The second minute adds 0.04 MB instead of 12.

**Cost.** Median CPU ms of the filter, and of the whole block with it, from one run of `python -m benchmarks.execute_block --forced` on a busy machine. Neither includes signature checks.

| Block | 400 sites | 4,000 sites |
| --- | --- | --- |
| A full round | 0.34 of 8.1 | 0.85 of 36 |
| A minute's readings | 1.4 of 4.7 | 7.4 of 21 |

A reading's charge is a Python call. A column of debts by meter would be faster, but would have to follow joins and exchanges, and a reading's signature costs far more.

**The hard part is the resend.** A faulty relay can commit a client's entry and withhold the receipt. The client's copy then looks like any replay, and its later entries wait behind it. These were worked through on paper:

| Option for stale entries | Why not |
| --- | --- |
| Discard all, and serve the first receipt by a read | The state has no height for a reading's verdict. A signer with a used number would never get the `REPLAY` that names a fresh one. |
| A second quota for each signer | The faulty relay exhausts it with that signer's old entries, and so silences a meter for ever. At 256 bytes a second for 1,200 keys it could also store 26 GB a day. |
| One copy of each remembered entry per minute | It cannot be starved, but allows 6 GB a day for 400 meters, and covers no used number. |
| A quota for each relay | Batches are unsigned, so a faulty leader can spend an honest relay's. |
| A request that the relay signs | Old clients would keep working, but hostile members exhaust an honest relay's quota unless it rations that among them. |
| A client's request at every timeout | During a halt, each client would queue one at every relay every few seconds. |

So a client signs a request only after a timeout, and after a relay has reported the discard. The request names a height instead of a time, so that it needs no clock and cannot be replayed. It is kept in the state
until its entry arrives, because a faulty relay could otherwise commit it alone first.

The shared quotas are not needed for any promise. They keep the usual duplicate free of a second timeout, and keep a relay's first forgeries on the ledger.

**Batches that the header does not name.** Two proposals that differ only in discarded entries have one header, and a validator that fetches a block never sees the proposal. So a batch that lost entries leaves the pool, but is not
remembered as included. If it were, part of the validators would refuse a later proposal that names it. At worst it is proposed twice, and is stale the second time.

**What failed.**

- The first filter raised on a block whose only undecided entries were fresh, because `split_rows` could not reshape an empty array. The property test found it; the market's fuzzer now runs the filter too.
- I took the quotas for invisible to drivers that call `execute_block` directly. They are part of a checkpoint's root, so the in-process simulation must filter as well.
- Discarding every key that is no member's would have left a revoked meter's queued readings without a verdict, and blocked the agent's queue behind them. Former members' keys now use the shared quota. The agent also holds back the readings
  of every key that the roster lacks, not only those of its configured card.

**Limits.** A hostile key still adds 22 MB a day, and a hostile site a second bid in each round. While a flood lasts, a meter's conflicting reading is stale and needs a request, so its flag can be late; a discarded one has no effect.
Discarded entries still cross the network and pass through the log. A `Rejoin` counts as fresh again once 256 later ones have displaced it, which costs its attackers more than its signer unless that has rejoined dozens of times.

## Later checks

- **Rejoin nonces.** The state kept the last 256 of all validators. A faulty one could push an honest one's out, and then replay those entries as fresh ones at the honest quota's cost. Each validator now has its own 64.
- **A fetched block does not name a filtered batch.** A relay that fetches it keeps the batch for 8 blocks, or sends it once more on a new connection, where its copies use the shared quota. No leader is accused.
