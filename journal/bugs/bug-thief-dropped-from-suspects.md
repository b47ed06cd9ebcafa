# A thief stopped being a suspect, and only its honest neighbour was held

**Found by** the meter tester, a model. The fix for [honest suspects](bug-honest-suspects-held.md) had introduced it.

**How it showed.** A site bypassed 150 kW, and its metered load fell from 340 to 40 kW for one interval. Later it had nothing held, and its neighbour 437.50.

**Cause.** A site that was once too small for the gap was removed for good. That assumed a theft in proportion to the metered load. For the same reason, a site whose bypass exceeded half of its metered load never became a suspect.

**Fix.** A suspect remains one until the case names a site or has a ruling. Without a close match, a site is also a suspect if its connection's unused capacity could carry the gap (`gap_checks.py`, `suspects.py`).

**Cost.** More honest sites are suspects, and for longer; see [Performance](../../docs/performance.md#meters).

**Limits.** A bypass beyond both the site's connection and half of its metered load makes it no suspect. Only a ruling recovers that gap.

**Tests.** `tests/market/test_honest_members.py`: `test_thiefs_hold_and_free_deposit_cover_the_gap_whatever_its_meter_shows_later` and the test after it.
