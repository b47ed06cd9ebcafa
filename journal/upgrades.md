# Upgrades

## Problem

A district that release 0.1.0 founded could never change its release. One defaulted parameter changed the
fingerprint, which every signature binds. A changed rule raised `SafetyError` on replay, and neither headers nor
handshakes named a version. Every other change of 0.2.0 alters the rules. The options below were compared on paper
unless a number is given.

## The fingerprint

| Option | Verdict |
| --- | --- |
| Hash the genesis file's bytes | A changed line ending would change the district, which the docs rule out. |
| A new genesis format with parameters by name | Two formats, and a lost genesis could no longer be assembled again from its charter and cards. |
| **Keep the first release's list as the stored form, and append a map of later parameters that differ from their defaults** | Chosen. Old charters give the old fingerprint. The price: a name's default is permanent. |

The charter read `infeasible_price = 256` as 256 / 2^24. The manual gave per-kWh values and `genesis show` gave
integers, so both exist in users' files. The ranges do not overlap (1 to 1,024 against 2^24 and more), so both are
accepted and the gap is refused. Prices stay in the unit of account: reading them in the currency would have turned
the documented 256 into 2.56 units for a district in yen, which fails solves again.

## Where the version is

The first plan was a field at the end of `Header`, omitted while it is 1. `omit_defaults` has no effect on msgspec's
array encoding, so an old header would have been stored again with eight fields, and 0.1.0 could no longer have opened
a log that 0.2.0 had merely started on. The version is a field of the outcome instead. `Header` stays as it is for
good, and a validator that switched too early can go back.

## Leaving 0.1.0

0.1.0 cannot record an approval or stop at a height. At any moment some validators hold a finalized block that
others lack, and some have voted for a block that may yet be finalized.

| Option | Verdict |
| --- | --- |
| Stop all, export the highest tip, and start a new ledger from it | The highest tip may be on the validator that is down. A receipt from it would be lost. |
| Cut at the last checkpoint, and execute the later entries under the new rules | Those blocks hold finalized bills and schedules, which would get second versions. |
| Run 0.1.0 under a wrapper that stops voting after an agreed checkpoint | It patches released code, needs two restarts, and is safe only if all agree on the time. |
| A second agreement protocol on the cut | It would have to repeat Simplex's view change. |
| **Keep the epoch, the views and the vote logs, and let the old installation execute old blocks** | Chosen. |

With the last option an upgrade is a restart, which the safety argument and its simulator already cover. No cut is
agreed: the first finalized block of the new rules defines it. A notarized old block is executed by the child process,
and finalized by validators of the new release. The cost is that process, and a migration per old block that arrives.

A solve that is open cannot be migrated, since 0.1.0 cannot encode it. It is dropped, and the roll is due again.

## Later upgrades

An approved upgrade is a handover with the same committee. Without ending the epoch, a last block that was notarized
but not finalized could be neither extended by the old release nor executed by the new one. A handover is repeated
until it has its own finalization. A simulator test drops those votes twice.

Exiting at that block would strand the peers that lack its finalization, since the handshake then refuses them. A
validator keeps serving until its connected peers have the block, for 10 s at most, and then replaces its process. One
that was down switches when f + 1 peers show the later version.

The first block of new rules carries its state as a document. Snapshots are pruned and are not fetched with old
blocks, so a validator that had been down would have had nothing to start an audit from. A first version took that
start only for the release's own rules; the second upgrade of the rehearsal showed that earlier ones need it too.

## The migration

The old snapshot is decoded by a frozen layout, and fields are copied by name. Three people rewrote the state at the
same time, and a function per record would have needed an edit for nearly each of their commits. The risk is a renamed
field with a default, so the test continues a real 0.1.0 ledger and compares bills, cases and approvals.
Since 0.4.0, the migrations form [a chain](migration-chain.md), and such a field is an error.

## A meter's veto

A feeder's owner could install a proposed key as its check meter's, which made the proposal invalid. The same held
for every key of a join or a seat.

| Option | Verdict |
| --- | --- |
| Reserve the keys of open proposals | The proposal file is public before its first approval. |
| Require the meter's signed card in the exchange | An installer holds that card for a joining site's meter. |
| Let any approved change take a meter's key | A joining site could name another site's meter, and approvers would not notice. |
| **A change takes a key with which no meter has signed a reading** | Chosen. |

What remains: a joining site's meter that sends readings before the approval can be claimed and proved. It then needs
a new key. Owner, bidding and validator keys never sign readings, so a revocation cannot be blocked.

## Replacing the grid connection

Swapping the card in place is simpler, but the successor would inherit the predecessor's account. As a plain leave and
join, both meters would count the same flow for 24 hours, and the old operator would be paid for it. The old meter now
stops counting at the boundary at which the new one starts.

The market's tests passed, and the first run with real agents never published again. An agent did not bid before it
had a row, and no solve could publish one without the new grid connection. An agent now knows its join height.

## Pinning the rules

With both pinned ledgers unchanged, 90 of 121 constants could be doubled. A richer ledger would need months of
simulated time for some, and would still miss literals. Each module's syntax tree is hashed instead. The price is that a
refactoring also needs the one command.

## Measurements

`python -m tests.upgrades.rehearsal` at 400 sites and 31 validators, on one 32-core machine whose load was 50 to 110
from other work. The pause is the time between the last block of 0.1.0 and the first of 0.2.0.

| Run | Pause | Notes |
| --- | --- | --- |
| 8 agent processes, 30 forced rounds | 16.9 s | Rounds took 1.4 s before the upgrade and 3 s while the agents restarted, so the first solve timed out. The run hit its time limit. |
| 16 agent processes, 10 forced rounds | 7.2 s | The next schedule came 24 s after the stop. One block of 0.1.0 was finalized after the stop. |
| The same, with more load | 17.3 s | All 5,600 readings were accepted. |
| The same again | 14.0 s | All 4,000 readings were accepted. |

A wrong guess: a test with blocks in flight took 65 s per case, and the cause was not consensus. A validator without
the earlier installation needs a snapshot, peers write those only between solves, and a solve without agents lasts
until its timeout. Such a validator is not needed for the quorum, so that stayed.
