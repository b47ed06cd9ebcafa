# The remedy for a successor without its marker declared that it had never voted

**Found by:** the operator tester, a model.

**Symptom:** Two of four validators were successors, and lost their disks with backups that lacked the marker. They
repeated `init --owner-key` as told. The ledger resumed without the only holder of a saved payment, and forked.

**Cause:** `init` wrote only the marker if one existed. Otherwise it took the validator for new, and a successor had no
other way to read its seat.

**Fix:** The message and the manual name `--seat-only`, which declares nothing. Even without it, `init` declares only
for the latest successor: a later replacement took a quorum, so an earlier one has voted or can rejoin. A forgotten
option then affects one validator, which counts as one of the `f` faults. Letting every successor rejoin was rejected,
since a handover with a bare quorum would then halt the ledger.

**Cost:** A successor that first starts after the next replacement votes only once its return is finalized.

**Test:** `tests/deployment/test_validator_commands.py`,
`test_successor_without_a_marker_votes_at_once_only_if_it_is_new`.
