# Sleeping inverters stalled a battery on their link

**Found by** the protocols tester, a model.

**Symptom.** With three inverters asleep, the battery got no write for 113 s, against a revert timeout of 60 s, and no problem was shown.

**Cause.** Each of the battery's 11 requests waited for one timeout of every silent unit.

**Fix.** Units that have failed retry one at a time, and leave the bus free for as long as the last failure took. A unit that has just lost a response passes those that have long been silent; a plain backoff would have held it back with them. A missed renewal is a problem.

**Test.** `test_silent_units_do_not_delay_each_request_of_another` in `tests/equipment/test_poller.py`.

**Cost.** A unit that wakes is found later: after up to two timeouts for each silent unit. Units that fall silent together still cost one timeout each, so 14 of them can outlast the default revert timeout once.

**Expected failure.** `test_units_that_fall_silent_together_delay_no_write_beyond_its_revert_timeout` in `tests/equipment/test_poller.py`.
