# An infeasible plan heated a zone past its hard limit

**Found by:** the clients tester, a model.

**Symptom:** After the cooler of a must-run CHP tripped, a hall was scheduled up to 69 C against a hard limit of 26.

**Cause:** [The relaxation](bug-relaxed-store-invents-energy.md) moved the zone's heat balance in either direction, so it
could make a surplus vanish. A window of a `shiftable_load` or an `ev_charger` could take any surplus in the same way.

**Fix:** Only the hard limit that the zone's own power works against can give way, and a window can only fall short.

**Cost:** None.

**Test:** `tests/site/test_physics.py`, `test_plan_sinks_a_surplus_only_as_far_as_the_load_can_take_it` and
`test_zone_that_passes_its_hard_limit_in_an_outage_is_planned_back_at_full_power`.
