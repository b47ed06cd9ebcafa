# A faulty relay turned honest readings into replays

**Found by** the project's own records; see [outage-backlog.md](../outage-backlog.md).

**How it showed.** A relay committed only a flight's last reading, and up to 47 earlier ones were then rejected as `replay`. The bill was the same, but the readings were lost, and the meter reported a problem.

**Cause.** A reading used up every lower sequence number.

**Fix.** The ledger remembers which of a meter's last 62 numbers were skipped, and the reading before the first of those (`market/metering/overtaken_readings.py`). A skipped number can be used once, within one interval, by a reading whose time and registers are between that one and the latest. It is accepted, and has no other effect. A flight spans at most 48 numbers, so that repeated omissions cannot push one out of that range. `statement` ignores such readings, and reads further back if a number is missing before an interval's end.

Flights of one reading would take a block per reading after an outage. Both true neighbours of each gap would take 2 kB of state per meter.

**Second fix.** A refused reading made the ledger forget the skipped numbers. It now keeps them, and an overtaken reading after the last believed one is saved if the rating allows it.

**Limit.** An overtaken reading is refused if a believed high value contradicts it. Until the next reading, the ledger infers a mean power, as after any delay.

**Cost.** 56 bytes of state per meter.

**Tests.** `tests/market/test_overtaken_readings.py`, and `test_reading_that_a_relay_lets_its_successor_overtake_is_saved` in `tests/market/test_verdicts.py`.
