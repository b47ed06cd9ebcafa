# A recorded run's dashboard prints a command that cannot work

**Found by:** a model that used the dashboard as a member would.

**Symptom:** A case's evidence printed a `read entries` command, which ended with "Connect call failed".

**Cause:** `read` asks a validator or a replica, and a recording has neither.

**Fix:** Only a live district's cases have that command. Letting `read` open a run's data directory would be a new feature.

**Test:** The last two of `tests/gateway/test_case_views.py`.

**Cost:** A recording shows a rejected bid's block and position, but not the bid.
