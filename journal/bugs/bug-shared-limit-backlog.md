# Under a shared limit, a backlog's first flight still started a correction

**Found by:** By the solves tester, a model, after the first fix.

**Symptom:** After a halt of 8 minutes, two corrections cut another site for an overload that had ended.

**Cause:** The first fix watched only the limits' own meters, and a shared limit has none.

**Fix:** A site's row stands in while its meter's backlog is awaited. Suspending the limit instead would have let one meter stop all corrections.

**Test:** `tests/market/test_correction_backlog.py`, the kind `shared`.

**Cost:** None.
