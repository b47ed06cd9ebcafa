# A successor could not `init` while the joint recovery waited for it

**Found by** the core tester, a model.

**How it showed.** The last founder lost its disk between a handover and the successor's `init`. The ledger halted for good, although two validators were intact.

**Cause.** `init` read the seat as a client. The founder admits clients only once it has rejoined, which needed the successor.

**Fix.** `init` also asks the founders for the proofs of the handovers, with its TLS key, as a running validator does. They answer that without having rejoined, and the proofs alone give the seat.
A validator that has skipped a handover with a snapshot takes that proof from its peers, since a halt during a solve stops the backfill.

**Option that was dropped.** Admitting clients before the rejoin would let a restored disk answer with old data as the latest.

**Cost.** `init --owner-key` takes 1.6 s longer, and up to 3 s more if a founder's address drops packets. A marker from the proofs alone lacks the sites that have joined, so the validator
sizes its workers as a founder does, until `init` is repeated.

**Test.** `test_successor_initializes_while_no_founder_admits_clients` in `tests/deployment/test_live_successors.py`.
