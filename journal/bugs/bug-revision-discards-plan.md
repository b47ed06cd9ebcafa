# A revision discarded a balanced plan

**Found by** the design reviewer, a model, by reading.

**Cause.** A release, or a request that arrived with a solve's last round, restarted a balanced search. If the new one timed out or failed, nothing was published.

**Fix.** `earlier_plans.py` keeps the last publishable result, and publishes it as provisional in place of a failure or a retry, or a round before the timeout. A repeat follows.

**Rejected.** Publishing it at the balance deadline would give up 7.5 s in which the better plan can still come. Keeping it across a retry would publish rows that were signed under another solve's number.

**Cost.** A revised solve holds a second set of rows. A site whose terms have changed since no longer has the plan behind its row, and follows the nearest one.

**Not covered.** A correction, whose first interval has another meaning after each revision.

**Tests.** `tests/market/test_earlier_plans.py`.
