# An optimizer that hung in native code froze the agent

**Found by:** the project's own records.

**Symptom:** A call that keeps the GIL stopped HTTP, readings, SIGTERM and the timeout of 5 minutes.

**Cause:** The optimizer ran on a thread of the agent.

**Fix:** It runs in a child process, which the same thread calls over a socket pair. The kernel ends the child with the
agent. A call of over 10 s is the problem `optimizer_stalled`.

**Rejected:** `faulthandler.dump_traceback_later` would end the process without the GIL, but the agent would be frozen until
then.

**Cost:** One more Python process, and a round trip between processes for each step. The optimizer's own log records no
longer have the agent's format.

**Test:** `tests/deployment/test_own_optimizer.py`, `test_agent_with_a_hung_optimizer_answers_http_and_stops_on_sigterm`,
whose optimizer now keeps the GIL.
