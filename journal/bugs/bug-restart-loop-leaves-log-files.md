# A restart loop accumulates log files

**Found by** the storage tester, a model, by reading the code.

**How it shows.** A validator that is restarted without finalizing a block gains one log file per start. No data is lost.

**Cause.** Every start begins a log file, and only a sealing drops those.

**Still open.** The files stay until the validator's next sealing.

**Test.** `test_restarts_without_blocks_leave_a_bounded_number_of_log_files` in `tests/storage/test_restart_loop.py`, an expected failure.
