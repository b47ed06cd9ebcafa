# A read error halved the gateway's history for good

**Found by** the history tester, a model, by reading.

**How it showed.** Each error before the first page of headers moved the start forward.

**Cause.** It took every error for a sign that segments had been moved away.

**Fix.** It still begins with what it can read, and retries the rest at intervals that grow to 5 minutes.

**Cost.** Some failing reads while segments of the last day are moved away.

**Test.** `tests/gateway/test_follower.py`: `test_history_that_a_read_error_has_shortened_is_completed`.
