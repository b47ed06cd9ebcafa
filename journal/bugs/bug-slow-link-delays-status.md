# On a slow link a service reports an outage long after its end

**Found by** the tester of the clients' record, a model.

**How it showed.** Three of four validators were paused or cut off for 20 s. A meter with a round trip of 2.6 s still reported `no_quorum` 31 to 39 s after their return.

**Cause.** A poll takes about five round trips, for new connections. It asked one validator before all of them, kept the others' early failures until the slowest had answered, and was followed by a whole interval.

**Fix.** A poll asks all validators at once while no quorum answers, or after a client's validator has contradicted a reported problem. While a quorum is missing and a first answer is outstanding, it retries the failed validators every 5 s. The interval counts from a poll's start.

| The last report after the return, in one run of a pause and a cut with round trips up to 2.6 s | Seconds |
| --- | --- |
| Before | 31 to 39 |
| Only asking all at once, and the interval | 27 |
| Also the retries | 13 |

**Cost.** During a reported problem, a validator that is down or lies makes its clients ask all validators in each poll.

**Not changed.** The start of an outage is still found by such a poll, so from a round trip of 1.4 s on, one of 20 s may pass unreported. By the code, a report can outlast an outage by 8 s and five round trips.

**Tests.** `test_poll_without_a_quorum_dials_all_validators_at_once` and `test_outage_that_ends_before_the_slowest_answer_is_not_reported` in `tests/client/test_slow_validators.py`.
