# A restart during `raise-limit` stopped the agent for good

**Found by:** the operator tester, a model.

**Symptom:** The agent exited 2, which its unit does not retry, while the proposal was open or no validator was reachable.

**Cause:** The device file's limits had to equal the card's.

**Fix:** `site run` lowers a limit that is above the card's to that, and warns in its log and status. `site init` still needs
equal limits, and a limit below the card's is still refused.

**Cost:** A mistyped higher limit gives a warning at a restart, and no longer an error.

**Test:** `tests/deployment/test_live_faults.py`, `test_agent_starts_within_its_card_while_a_higher_limit_awaits_approval`.
