# A row that nobody had traded stopped every roll, or displaced a neighbour

**Found by** the solves tester, a model, in four ways. Each time a held site's fallback did not fit the intervals that were entering the horizon.

| The site | Symptom | Cause |
| --- | --- | --- |
| A silent boiler | Every roll failed, in electricity too | The cut excluded the heat balance |
| Answers only a solve's first round | Every roll failed, and named nobody | A site with a bid did not count as silent |
| Quarantined, or out of bounds | Every roll failed | Nor did one with a violation |
| Silent, beside a load that rises | That fixed load was cut from 300 to 165 kW, and later rolls failed | Containment came before the cut, and so made the fallback a traded row |

**Fix.** `plan_fallback_cuts` takes its sites from `find_held_sites`, which the search itself uses, and its excesses from every zone and market. A grid connection without an offer is no exception.
The cut precedes containment. A retry begins with the uncut fallbacks, since a false bid may have been the only reason for a cut. A failure names every site without a recent bid.

**Rejected.** Keeping the order, and letting containment skip the intervals that a cut could relieve, needs no further search. But a store spreads the overload into traded intervals, where an honest excess would still be refused.

**Cost.** A roll that contains a bid beside a held site has up to three more searches in each attempt. A site that bids beyond its metered range, within its credit, now has priority over a held site's fallback.
An excluded site's cut values bear no deviation fee, like a silent site's.

**Still open.** A fallback is [not raised](bug-silent-member-fills-feeder.md), and a published row is not cut.

**Tests.** `tests/market/test_untraded_rows.py`: three kinds of excess, in both markets, for four reasons to be held. The promise checker accepts a cut for a market's balance only where no grid responds.
