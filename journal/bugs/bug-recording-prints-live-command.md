# A recorded run's dashboard prints a command that cannot work

**Found** by a model that used the dashboard as a member would.

**How it shows.** A case's evidence prints a `read entries` command, which ends with "Connect call failed". The evidence itself shows neither the bid nor its limit.

**Cause.** `read` asks a validator or a replica, and a recording has neither.

**Still open.** No fix was tried. It needs `read` to open a run's data directory.

**Test.** `test_recording_prints_no_read_command_that_needs_its_validators` in `tests/gateway/test_case_views.py`, an expected failure.
