# `sys.exit()` in an optimizer ended the agent with exit code 0

**Found by:** the market tester, a model.

**Symptom:** The agent left without a log line, and its unit would not have restarted it.

**Cause:** The thread passed `SystemExit` to the event loop.

**Fix:** The optimizer [runs in a child process](bug-optimizer-native-hang.md). Any exception there, and the end of that
process, is an error of the agent, which exits 1.

**Cost:** See there.

**Test:** `tests/deployment/test_own_optimizer.py`, `test_optimizer_that_exits_ends_the_agent_with_a_failure`.
