# The ledger discarded blocks without the consent of a successor's owner

**Found by** a developer, a model, by reading the fix of [a loss without consent](bug-loss-without-consent.md).

**How it showed.** One founder started from a backup that predated a replacement, and two founders and the successor started empty. The two created `accept-loss`, and the ledger resumed. The successor's intact directory then returned with a confirmed payment, and was on a fork.

**Cause.** A [substituted seat](bug-accepted-loss-needs-destroyed-key.md) was exempt from the consent, since a validator without a seat never reported `loss_possible`.

**Fix.** The exemption is gone. A substitution always counts as a possible loss, because its handover is among the lost blocks. The successor learns of that from its peers' status messages, and reports `loss_possible`.

**Cost.** One more owner must create `accept-loss`.

**Tests.** `test_recovery_waits_for_the_consent_of_the_successor` in `tests/validator/test_seat_substitution.py`, and `test_ledger_resumes_from_a_backup_that_predates_a_replacement` in `tests/deployment/test_live_successors.py`.
