# A restart loop accumulates log files

**Found by** the storage tester, a model, by reading the code.

**How it shows.** A validator that is restarted without finalizing a block gains one log file per start. No data is lost.

**Cause.** Every start begins a log file, and only a sealing drops those.

**Attempt.** In e958d5ac a start replaced the last file if that had no record, with one at the same position and a greater salt. It was undone, because it [lost a restored log](bug-restored-log-is-discarded.md).
Continuing the old file instead would keep its salt, so a torn tail could resurface. And a backup that is copied over the directory would no longer leave a later file, whose gap shows the rollback.

**Still open.** The files stay until the validator's next sealing.

**Test.** `test_restarts_without_blocks_leave_a_bounded_number_of_log_files` in `tests/storage/test_restart_loop.py`, an expected failure.
