# A restart ended `loss_possible`

**Found by** the recovery tester, a model, in the fix of [a restored backup](bug-backup-cancels-consent.md).

**How it showed.** Two validators ran from backups, and two reported `loss_possible`. Those two restarted together, and the ledger resumed without consent. An intact directory, with a confirmed payment, was then on a fork.

**Cause.** `is_loss_suspected` was held only in memory.

**Fix.** The service keeps the file `loss-suspected` in the data directory while the flag is set, and reads it at the start.

**Limits.** The file is written within 1 s, and goes with its directory. If all non-voting validators replace their directories at once, the need for consent stays only because [copies are detected](bug-backups-fork-beside-slow-peer.md).

**Test.** `test_need_for_consent_survives_a_restart_until_the_rejoin` in `tests/deployment/test_loss_suspicion.py`.
