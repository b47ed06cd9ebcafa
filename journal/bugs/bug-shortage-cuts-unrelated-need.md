# A shortage cut an unrelated need

**Found by:** the credit tester, a model.

**Symptom:** One site's false need cut another's, ten hours earlier, from 600 to 10 kW. So did an overload of another feeder.

**Cause:** `plan_containment` reduced the imbalance to a market and a direction, and narrowed that range of every site.

**Fix:** It narrows only the sites with an excess in a failing zone and interval, and first those that have added to their
rows. Against liars that take turns, the third retry limits the rest of the zone to their rows, and the sixth to their
metered ranges.

**Cost:** Up to two more attempts. A range has no intervals, so a site that is cut loses its excess in the whole plan. Three
liars in turn can still refuse a need beyond the history that is not bought yet, and six a bought one.

**Test:** `tests/market/test_containment.py`, `test_shortage_does_not_cut_a_need_that_has_not_caused_it`,
`test_overload_does_not_cut_a_need_outside_its_feeder` and `test_liars_that_take_turns_fail_no_solve_and_cut_no_trade`.
