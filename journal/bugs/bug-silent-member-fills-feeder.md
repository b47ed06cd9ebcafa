# A silent member on a congested feeder failed every roll

**Found by** the core tester, a model.

**Symptom.** A curtailable load took what its neighbour left of a feeder's limit, and then its agent fell silent.
The neighbour's fixed load was 5 kW higher on the next day. Every roll of the district failed as `infeasible`,
over an interval that was 24 hours ahead. At the grid's limit, an overload within the tolerance was published at 256 instead.

**Cause.** The fallback repeats a row that filled the limit. Both sites are within their metered ranges, so no retry cut either.

**Fix.** A retry cuts the silent sites' fallbacks by 9/8 of the overload, in the intervals that no schedule has covered (`solve/fallback_cuts.py`).
The values are marked as cut, so they bear no fee, and the site's first bid replaces them.

**Cost.** One to three more attempts per roll. A site that stays silent for the whole day does not learn of its cut, so the schedule then keeps
the limit only nominally. A failed roll would not have kept it either, and would have left the other sites without a plan.

**Still open.** A traded row is not cut, since the site will follow it. A silent generator's fallback is not raised: that would sell supply
which nobody has offered. In both cases the limit really cannot be kept without that agent, and the failure names it.

**Failed attempt.** Raising the generator's fallback like a cut. No roll failed then, instead of 102 in a day. But a plant of 120 kW was scheduled for 168 kW, which hid a real overload,
and after its return it paid 51 as `failed_solve` and 27 for deviations from rows that it had never offered. A limit at its metered history would not prevent that for a solar plant or a battery,
and the ledger does not know a site's devices.

**Tests.** `tests/market/test_missed_solves.py`: `test_silent_member_on_a_congested_feeder_fails_no_roll`,
`test_fallback_is_cut_only_by_the_overload_and_only_until_its_site_returns`, and the test of the [limit that remains](../../docs/limits.md#a-silent-site-that-a-feeder-needs).
