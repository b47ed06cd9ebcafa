# A backup that never voted ended `loss_possible`

**Found by** the recovery tester, a model, in the fix of [a restored backup](bug-backup-cancels-consent.md).

**How it showed.** Two validators ran from backups, and two reported `loss_possible`. One of those restored an older backup, and the ledger resumed without consent. The other's intact directory, with a confirmed payment, was then on a fork.

**Cause.** A backup's first status message has its voting floor, since no greeting has shown its lost votes yet. For that moment a quorum counted as voting, which cleared `is_loss_suspected`.

**Fix.** The flag stays until the validator itself votes again, or loses its seat.

**Cost.** If a quorum returns and loses votes again before that validator has rejoined, the joint recovery needs consent.

**Test.** `test_backup_that_counts_as_voting_until_its_greeting_does_not_end_the_need_for_consent` in `tests/deployment/test_loss_suspicion.py`.
