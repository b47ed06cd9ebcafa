# A solve published the supply of a plant that had already failed

**Found by** the reader of the project's history, a model. The dashboard's outage test had been changed to accept it.

**How it showed.** A plant failed in a solve's second round. The solve sold its output for one more interval, and since the
next solve was infeasible, that schedule stayed in force.

**Cause.** A site freezes its inputs for a solve, because changed bids would break the convexity rule. Its request for a solve
opened only the next one.

**Fix.** If a device fails after the freeze, the request names the open solve. The ledger ends that solve as `withdrawn`, and
starts it again with the same deadline. The header names no site.

The restored test then failed once for a cause of its own. It paused the launcher at the first outage's message, before the other
outages of that minute had begun. It now pauses it at the last one's.

**Rejected.** Restarting at every request would let ordinary forecasts repeat most solves. If the site only fell silent, its
last bid would be published.

**Cost.** A field in the request, and a new cause of failure. Nobody can check a withdrawal, so it uses the site's allowance of
requests, and counts twice per solve, in the first half of the timeout. A plant that fails later, or while the request is on its way, is
treated like one that fails just after the publication.

At first a withdrawal counted for only 15 s. With the limit removed, 32 false withdrawals after 16 to 40 s failed no solve, beside a slow site and with rounds of 25 ms to 1 s. Drift was planned within 58 s
if they came before 30 s, and after 62 s for one at 36 s. So the limit is now 30 s, when the solve becomes overdue, unless [the restart could not finish](bug-late-withdrawal-times-out.md).

**Still open.** A withdrawal now [revises](../solve-revisions.md) the open solve, for up to 45 s. A plant that fails later is published, until the next solve. No limit can end that: a withdrawal in the last seconds either is ignored, or leaves no time for a plan, and any site could then
fail every slow solve at no cost. It is a [limit of the design](../../docs/limits.md#a-plant-that-fails-late-in-a-solve).

**Test.** `tests/market/test_unfollowed_schedules.py`, and the restored
`test_outage_of_the_grid_and_the_generators_is_explained_with_a_next_step`.
