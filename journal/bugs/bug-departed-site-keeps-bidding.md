# A departed site's agent kept sending bids

**Found by:** the core tester, a model.

**Symptom:** After a site had left, the ledger rejected about 50 of its bids as `wrong_key` in each of two runs.

**Cause:** The agent stopped its requests, fallbacks and tariffs when it read its exit, but not its answers to rounds.

**Fix:** `AgentCore.plan_answer` answers nothing once the site has left.

**Cost:** None. A few bids can still be rejected before the agent has read the roster.

**Test:** `tests/site/test_agent.py`, `test_site_that_has_left_signs_no_bid`.
