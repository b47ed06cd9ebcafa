# A relay that saved one reading per block kept a meter

**Found by** the project's own records, and shown by the history tester, a model.

**How it showed.** 40 readings took over 60 s. They now take 7 s.

**Cause.** Each receipt restarted the flight's timeout.

**Fix.** Only the first two do, which is what an honest relay needs after an outage.

**Still open.** A faulty relay can commit only a flight's last reading, and the others are then replays. They are of one interval, so the bill is the same, but the power that the ledger infers is a mean until the next reading. Two fixes were considered and not built. Flights of one reading take a block per reading after an outage. Accepting a late reading needs both of its neighbours' registers, which the state has only for the last gap. A test that is expected to fail shows it.

**Cost.** An honest relay that needs over three blocks for a flight is replaced too.

**Test.** `tests/client/test_outbox.py`: `test_relay_that_saves_one_reading_per_block_does_not_keep_the_flight`.
