# A relay that saved one reading per block kept a meter

**Found by** the project's own records, and shown by the history tester, a model.

**How it showed.** 40 readings took over 60 s. They now take 7 s.

**Cause.** Each receipt restarted the flight's timeout.

**Fix.** Only the first two do, which is what an honest relay needs after an outage.

A relay could also [turn readings into replays](bug-overtaken-readings-rejected.md).

**Cost.** An honest relay that needs over three blocks for a flight is replaced too.

**Test.** `tests/client/test_outbox.py`: `test_relay_that_saves_one_reading_per_block_does_not_keep_the_flight`.
