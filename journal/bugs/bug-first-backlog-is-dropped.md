# A meter's first queue was dropped

**Found by** the gateway tester, a model.

**How it showed.** A meter whose link was down for its first two hours lost its queue. Its site got 5.00 of a refund of 40.00, and a neighbour got 17.50.

**Cause.** A first reading had to be from the last settled interval or later, as a guard against a clock that is behind.

**Fix.** A first reading may be as old as the meter's membership. [A later fix](bug-slow-clock-passes-as-backlog.md) tells such a queue from a clock that is behind.

**Failed attempt.** With the membership as the only bound, a meter that started late with a clock that was behind replaced its estimates by too little energy.

**Cost.** See that fix.

**Test.** `tests/market/test_metering.py`, `test_queue_from_before_the_first_saved_reading_is_billed` and `test_clock_that_is_behind_from_the_founding_stays_refused_in_settled_intervals`.
