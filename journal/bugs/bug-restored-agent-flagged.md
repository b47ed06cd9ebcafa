# An agent restored from an older copy signed a second bid

**Found by:** the history tester, a model.

**Symptom:** The site was flagged for equivocation and quarantined.

**Cause:** The agent trusted its solve file alone.

**Fix:** It skips a solve in which its request shows a bid that this run did not sign. It also skips the round that is open
at its first contact, since an earlier bid for that may still be on its way. The first solve of a district is exempt from the
latter.

**Rejected:** Skipping every solve that is open at a start would hold each restarted site, although most have signed nothing.

**Cost:** An agent that starts during a solve misses one more round.

**Test:** `tests/site/test_agent.py`, the tests of an old store and of an agent that may have signed.
