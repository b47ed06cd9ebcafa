# After an accepted loss, sites never bid again

**Found by** the recovery tester, a model, in the fix of [lost votes](bug-lost-votes-halt.md).

**How it showed.** The agents stopped with exit code 3. After their restart they refused the older schedule in force, and so did not bid.

**Cause.** An agent never goes back to an older schedule, nor signs a solve's number twice. Both protect it against a lagging or forked ledger.

**Fix.** The manual has the step for sites, which keeps their queued readings and forecast. An agent that accepted a shorter ledger by itself would follow any fork.

**Cost.** None.

**Test.** `tests/deployment/test_live_loss.py` follows that step on real processes.
