# An own optimizer could not terminate its workers

**Found by:** the clients tester, a model.

**Symptom:** `terminate()` and `join()` on a forked worker hung, so the site never bid.

**Cause:** The optimizer's process ignores SIGTERM so that the agent stops first, and a fork inherited that.

**Fix:** A fork restores the previous handlers.

**Test:** `tests/deployment/test_own_optimizer.py`, `test_optimizer_can_terminate_its_own_worker`.

**Cost:** None measured.
