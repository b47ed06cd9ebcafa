# A lower grid limit waited for a solve that was rate-limited

**Found by:** the clients tester, a model.

**Symptom:** After seven updates of the limit, a cut to 300 kW was confirmed, and 400 kW went on flowing.

**Cause:** The agent declared the grid's limits only with a bid, and the site had used up its allowance of solve requests.

**Fix:** It declares them after each forecast and at its start, once no solve is open. Corrections then keep them without a
request.

**Cost:** One more `Tariff` entry per forecast that changes the terms. Without allowance, a limit of the next interval is
kept by a correction in that interval, not by a plan ahead of it. [Deferred requests](../solve-requests.md) later ended that.

**Test:** `tests/deployment/test_live_changes.py`, `test_grid_declares_a_new_limit_without_a_solve`.
