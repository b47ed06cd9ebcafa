# The ledger could not resume from a backup that predated the upgrade from 0.2.0

**Found by** the operator tester, a model.

**How it showed.** All disks were lost, and the only copy was of rules version 2. `accept-loss` had no effect, and under 0.2.0 the empty validators stayed `rejoining`. With a copy below the first snapshot, all reported only `halted`.

**Cause.** The [joint recovery](bug-lost-votes-halt.md) ran only on a chain that this release can extend, and 0.2.0 has none. A validator whose stored blocks need the earlier release also did not tell its peers of them, and voted at height 0.

**Fix.** The recovery needs only nullify votes, so it now runs on such a chain too. Release 0.2.0 then continues from the stored voting floors, and the owners approve the upgrade again; the guide has the steps.
A validator that cannot execute its stored blocks reports `earlier_release_needed` at any height, does not vote, and makes the recovery wait.

**Options that were dropped.**
- Extending the block under today's rules. No block would approve them, so the audit would reject the ledger.
- Copying the backup to every validator. Each would take its holder's votes for its own, and no owner would be asked.

**Cost.** The recovery needs an installation of 0.2.0, and two restarts of each validator before the upgrade.

**Tests.** `test_votes_are_recovered_from_a_backup_that_predates_the_upgrade` and `test_backup_without_a_snapshot_needs_the_earlier_release` in `tests/fixtures/test_releases.py`.
