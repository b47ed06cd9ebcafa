# An agent whose optimizer had died was healthy

**Found by:** the sites tester, a model.

**Symptom:** The optimizer's process was killed between solves, and `site status` still exited 0 after 40 s.

**Cause:** Only a call to the optimizer noticed the end of its process.

**Fix:** The agent polls the process at each tick, twice a second, and exits 1 if it has ended.

**Cost:** None.

**Test:** `tests/deployment/test_own_optimizer.py`, `test_optimizer_that_exits_ends_the_agent_with_a_failure`,
case `between calls`.
