# A silent member on a congested feeder fails every roll

**Found by** the core tester, a model.

**Symptom.** A curtailable load took what its neighbour left of a feeder's limit, and then its agent fell silent.
The neighbour's fixed load was 5 kW higher on the next day. Every roll of the district failed as `infeasible`,
over an interval that was 24 hours ahead. The last schedule stayed in force, and each failure named the silent site.

**Cause.** The fallback repeats a row that filled the feeder. Both sites are within their metered ranges, so no
retry cuts either.

**Open.** No fix was implemented, because each candidate breaks another rule:
- Cutting either row refuses a value within a signed meter history. The silent site would not learn of its cut, so
  the schedule would keep the limit only nominally, and a neighbour's false need could take its capacity.
- Cutting only the fallback, which is not traded yet, has the same defects a day later. It does not help if the
  neighbour's load rises within the last schedule.
- A tolerance for feeders publishes a schedule beyond a signed limit.

A site would have to sign its flexibility in advance, as the grid connection does with its offer.

**Test.** `test_silent_member_on_a_congested_feeder_fails_no_roll` in `tests/market/test_missed_solves.py`. Its
silent case is expected to fail.
