# `validator upgrade` accepted the wrong earlier release

**Found by** the operator tester, a model.

**How it showed.** On a ledger of 0.2.0, `--from` with a leftover 0.1.0 advised "first upgrade it to release 0.1.0". If the latest block was a checkpoint, it succeeded, stored that release, and printed the steps for 0.1.0.

**Cause.** Only executing a block compared the releases, and no block follows a checkpoint at the ledger's end.

**Fix.** The rehearsal compares `--from` with the latest block's rules version, and names both (`upgrades/preparation.py`).

**Cost.** None.

**Test.** `test_upgrade_from_another_release_names_the_one_that_is_needed` in `tests/fixtures/test_releases.py`.
