# A service record with the installed card rejects queued readings (open)

**Found by** the project's own records.

**How it shows.** Readings from before the record's time that arrive after it are rejected as `replay`, and
their time is billed as scheduled.

**Cause.** The record forgets the base, and only a meter with another key is kept as a retired meter.

**Why it is open.** The ledger could judge such readings against the retired row, by their time. `statement`
would then reject correct bills: it tells the two series apart by height, and `MeterExchange`, whose encoding is
fixed, does not have the record's time.

**Test.** `test_backlog_from_before_a_service_record_with_the_same_card_is_billed` in
`tests/market/test_late_readings.py` is expected to fail.
