# Readings that were replays by their time delayed the valid ones

**Found by** the project's own records.

**How it showed.** A standby gateway had overtaken a service's queue. The service renumbered the queue and submitted each reading, although the ledger could only reject it. Beyond a relay's burst that takes about 6 s per reading, and the valid ones waited behind them.

**Cause.** A rejection named the lowest unused number, but not the earliest valid time.

**Fix.** Such a rejection has `min_time_ms`, and the queue drops earlier readings unsent.

**Not chosen.** If such a reading used up its number, it would get the larger quota. A standby's late queue could then lock out a gateway that cannot renumber.

**Cost.** One byte for each listed rejection. Members see the time of that meter's last reading when it signs an earlier one.

**Test.** `test_queued_readings_that_precede_a_standbys_do_not_delay_a_valid_one` in `tests/meter/test_service.py`.
