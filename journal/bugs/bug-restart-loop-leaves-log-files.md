# A restart loop accumulates log files

**Found by** the storage tester, a model, by reading the code.

**How it shows.** A validator that is restarted without finalizing a block gains one log file per start. No data is lost.

**Cause.** Every start begins a log file, and only a sealing drops those.

**Fix.** A start replaces the last file if that has no record, with one at the same position and a greater salt. If a crash or a restore leaves both, the replay takes the new one.

**Rejected.** Continuing the old file would keep its salt, so a torn tail could resurface. And a backup that is copied over the directory would no longer leave a later file, whose gap shows the rollback.

**Limit.** A run that writes a record, such as a vote, still keeps its file until the next sealing.

**Tests.** `tests/storage/test_restart_loop.py`.
