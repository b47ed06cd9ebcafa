# Routine requests used up the solve for an outage

**Found by:** the clients tester, a model.

**Symptom:** After six reports of charging sessions, a generator's outage got no solve, and the next interval still sold
its 500 kW.

**Cause:** All requests shared one allowance. After a refused request the agent also sent no other until the next solve.

**Fix:** A request for an outage or a withdrawal is urgent, and may exceed the allowance by two. The agent sends it even
after an unanswered routine request. A reserve within the six was rejected, since it would delay routine requests that
start a solve today.

**Cost:** A liar gets two more solves once; its long-run rate is unchanged. Validators see that a request is urgent.

**Test:** `tests/market/test_request_allowance.py`, and `tests/site/test_agent.py`,
`test_outage_is_announced_after_a_request_that_no_solve_has_answered`.
