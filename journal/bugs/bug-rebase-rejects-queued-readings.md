# A service record with the installed card rejected queued readings

**Found by** the project's own records.

**How it showed.** Readings from before the record's time that arrived after it were rejected as `replay`, and their time was billed as scheduled.

**Cause.** The record forgot the base at once, and only a meter with another key was kept as a retired meter.

**Fix.** Unless the meter is suspended, the base stays until a reading reaches the record's time. Earlier readings continue it, and raise no flag. `statement` needs that time, and a change's encoding is fixed, so the roster has a new type of change, `TimedMeterExchange`.

**Not chosen.** A retired row for the same key would have had its own sequence numbers and verdicts.

**Cost.** A second record before any such reading takes effect at once, and drops the queue.

**Tests.** `test_backlog_from_before_a_service_record_with_the_same_card_is_billed` and the test after it in `tests/market/test_late_readings.py`, and the case `rebase` in `tests/audit/test_statement_faulty_meters.py`.
