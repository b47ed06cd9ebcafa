# A slow clock's first reading had its transit time billed twice

**Found by:** a second reader of the changed tests, a model.

**Symptom:** A meter's clock was an hour behind, and its only accepted reading arrived two minutes after it was signed. Those minutes were billed by an estimate and by the registers: 6.7 kWh too much.

**Cause:** The clock's step was taken from that reading's delay alone, although the refused readings after it had a smaller one.

**Fix:** The step is at most the fall from the least of those delays (`clock_checks.py`). `statement` reads the refused readings too.

**Limits:** A transit time that all of those readings share cannot be told from the clock's offset; see [first queues](bug-first-queue-billed-twice.md).

**Tests:** `test_first_readings_of_a_clock_that_is_behind_are_refused_and_estimated`, and "constant delay, late start" in `tests/audit/test_statement_faulty_meters.py`.

**Cost:** None measured.
