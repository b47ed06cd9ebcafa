# A healthy demo ended with `no_quorum`

**Found by** a tester of the dashboard, a model, in Chromium, once.

**How it showed.** The warning appeared in the terminal as the demo ended.

**Cause.** By reading: the validators stop right after the report is written, and a poll could fail before the gateway had looked for the report.

**Fix.** A failed poll first looks for the report.

**Cost.** None.

**Test.** `tests/gateway/test_follower.py`: `test_validators_that_stop_with_their_simulation_raise_no_alarm`.
