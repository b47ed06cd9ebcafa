# Sleeping inverters stalled a battery on their link

**Found by** the protocols tester, a model.

**Symptom.** With three inverters asleep, the battery got no write for 113 s, against a revert timeout of 60 s, and no problem was shown.

**Cause.** Each of the battery's 11 requests waited for one timeout of every silent unit.

**Fix.** Units that have failed retry one at a time, and leave the bus free for as long as the last failure took. A unit that has just lost a response passes those that have long been silent; a plain backoff would have held it back with them. A missed renewal is a problem.

**Test.** `test_silent_units_do_not_delay_each_request_of_another` in `tests/equipment/test_poller.py`.

**Cost.** A unit that wakes is found later: after up to two timeouts for each silent unit.

## Units that fall silent together

Each still cost one timeout, so 14 of them outlasted the default revert timeout once.

**Fix.** After a unit's first failure, the waiting units step back for up to a second for each rank by which another is more urgent: controlled devices, then controlled solar plant, then those that are only read. A store's 11 requests then wait for a few timeouts, however many inverters fall asleep.

**Rejected.** A priority for writes alone does nothing, since each write follows a poll. A short timeout after the first failure would misjudge a live unit behind a gateway that is still waiting for a silent one.

**Cost.** Meanwhile, a meter on that link waits up to 5 s instead of 3 s for each unit.

**Still open.** 14 units of the same rank or a more urgent one still outlast the timeout. On a serial line, only a request and its timeout tell which of them still answers.

**Test.** `test_units_that_fall_silent_together_delay_no_write_beyond_its_revert_timeout` in `tests/equipment/test_poller.py`. Its case of 14 stores is an expected failure.
