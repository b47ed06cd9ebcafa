# Membership

## Problem

Every index, key and address came from the genesis, so a stolen key or a new tenant meant founding the district
again. A change has to reach validators, sites, gateways and auditors who trust only the genesis fingerprint, and
must cost nothing per round. The options below were compared on paper unless a number is given.

## The roster

| Option | Verdict |
| --- | --- |
| A new genesis per change | Every signature binds the fingerprint, so queued readings would become invalid. |
| A document with all current cards | About 100 KB per change at 400 sites, and a statement also needs a site's earlier keys. |
| **The list of changes, applied to the genesis by one class that validators and clients share** | Chosen. A header carries one reference to it; a snapshot carries the list. |

Rulings keep one latest vote per signer and subject, ordered by a sequence number. For proposals that would have
made an owner's second approval withdraw its first, or needed a roster version that invalidates every open
proposal at each change. Keys are never reused instead, so each change is valid once and a replay is harmless;
only the quorum test is shared with rulings. An expiry and a limit per owner bound the state.

Found while growing the per-site arrays:

- Check meters follow the sites' meters, so a join shifts their indexes, and a signed `MeterService` would have
  named another meter. Entries now use a number that never changes.
- A site that joins has no leaf in the schedule and bills in force. Reading its own leaf indexed past the document.
- Its zero position counted as a promise, so it would have paid the deviation adder before its first row.
- A site that has left never answers, which would have kept every warm solve at the 8-round minimum. Marking it as
  contained would have charged it as a violator. Sites with bounds of 0 are now not waited for.
- A leave cannot be settled at once: the site holds positions for 96 intervals. Removing its meter at once made the
  estimate at its schedule raise a `feeder_gap` case in the test, which then held the deposit. The meter has to
  report until the final bill.

## Ending an epoch

A handover can be notarized without being finalized, and Simplex then obliges the next leader to build on it.

| Option | Verdict |
| --- | --- |
| Accept either key for the seat for a while | No boundary, but the seat can equivocate, and a client never learns when the old key ends. |
| Switch at a view that is fixed in advance | If the change is not final by that view, validators disagree on who may vote in it. |
| Empty descendants that only finalize the handover | Validators see different descendants finalized, so these cannot be on the ledger. The store, sync, audit and proofs would need headers without a height. |
| **Repeat the handover in later views** | Chosen. Its certificate may have a later view than its header, and nothing else changes. |

Views could restart at 0 in each epoch, with the epoch added to every comparison in the store, the voting floor and
Simplex. Starting epoch e near view e x 2^44 leaves all of those as they are. Simplex gained `start_epoch` and three
comparisons with the first view.

Rollback detection needed two changes. Peers keep each validator's latest votes across a handover, and a validator
checks a vote against its own key and not its seat's, since its disk may be from an earlier epoch and its seat's
earlier votes another key's.

## What the tests found

- `python -m tests.simulator.handover` passed 430 seeds with 4 validators and 65 with 7: 733 handovers, of which 493
  were finalized in a repetition. Its first failures were the checker's, which assumed that a certificate has its
  header's view, and the scenario's, which never reset connections that had lost a greeting.
- With real processes, an approval got no receipt within 30 s. The client's f + 1 candidates from the genesis were
  the replaced validator and a stopped one, and a client without any connection never tried others. It does now,
  and a validator without a seat refuses the handshake.
