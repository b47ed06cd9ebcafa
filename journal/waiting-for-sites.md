# Await a site only while it matters

**Problem.** With a rough mix of sites, 89% of the rounds' time went to rounds that awaited only a few small sites which answer after 2 to 6 s. Any lagging site paced a search from step 40 on, or from when the others had converged.
In a quick solve such a site was never heard at all: it missed the grace period, its agent asked for another solve, and that one ended without it too.

**Decision.** A small lagging site is *detached* (`solve/renewals.py`). The others search around its last bid, which counts in tests 1 and 2 in full. One function, `certificate.find_outdated_bids`, says which of those bids could change the result.
Only their sites get a new request, and rounds wait only for those.

- **A constant request.** An answer depends only on `D` and `z - D p`. Keeping both makes all bids under way equal. So the ledger can accept each of them, the agents need no change, and a leader has nothing to choose.
- **The step of a renewal** is the others' slope, with which the site solves the district's own problem in one answer.
- **A site that takes over a grace period** keeps its last row in the first plan, as it did before. A repeat now follows at once, waits for it, and gives way to any trigger.
