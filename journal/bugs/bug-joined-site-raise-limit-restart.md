# A site that had joined could not restart with a raised limit

**Found by:** the operator tester, a model.

**Symptom:** With a raised limit in its device file and no reachable validator, `site run` exited 2, which its unit does
not retry.

**Cause:** The [fix for founders](bug-raise-limit-restart.md) caught only the error that a key of the genesis gets.

**Fix:** The agent starts within its stored card after either error.

**Cost:** None.

**Test:** `tests/deployment/test_live_faults.py`,
`test_agent_starts_within_its_card_while_a_higher_limit_awaits_approval`.
