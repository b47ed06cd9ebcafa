# A site that only asks for solves delays the grid connection's requests

**Found by** the author of [the wait for slow sites](bug-late-site-gets-unsigned-row.md), a model, with other seeds of an existing test. The independent checker of changed tests compared both versions.

**Symptom.** Beside a site that requests solves and never bids, the longest wait of a grid connection's request beyond its allowance passes that test's 15 s with six of the seeds 0 to 7. The test's own seed is one of the other two.

| Longest wait, over those seeds | Before that change | After |
| --- | --- | --- |
| The grid connection's request | 8.4 to 10.6 s | 12.8 to 23.9 s |
| Another site's, against 60 s | 50.8 to 53.5 s | 50.2 to 58.8 s |

**Cause.** A solve waits 10 s for a missing site that has asked for one, once in five minutes. The pause before a deferred request is as long as the last solve, so it can count that wait again.

**Still open.** No fix was tried. The pause could leave out the time in which a solve only waited.

**Test.** The case `silent-3` of `test_honest_requests_are_planned_beside_a_hostile_site` in `tests/market/test_request_allowance.py`, an expected failure.
