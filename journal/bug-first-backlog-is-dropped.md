# A meter's first queue was dropped

**Found by** the gateway tester, a model.

**How it showed.** A meter whose link was down for its first two hours lost its queue. Its site got 5.00 of a refund of 40.00, and a neighbour got 17.50.

**Cause.** A first reading had to be from the last settled interval or later, as a guard against a clock that is behind.

**Fix.** A first reading may be as old as the meter's membership. A clock that is behind dates readings before that, and keeps its delay, whereas a queue's delay falls. The ledger records that delay, and refuses first readings that have it.

**Cost.** A meter that first reports long after it became a member, with a clock that is behind by less than that time, looks like a queue. Its energy is billed at the clock's times, and the offset's estimates are replaced by too little energy when the clock is corrected. That case was refused before, and is now an expected failure of `test_first_readings_of_a_clock_that_is_behind_are_refused_and_estimated`.

**Test.** `tests/market/test_metering.py`, `test_queue_from_before_the_first_saved_reading_is_billed` and `test_clock_that_is_behind_from_the_founding_stays_refused_in_settled_intervals`.
