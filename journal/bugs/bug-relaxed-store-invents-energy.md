# An infeasible plan took energy that a store did not have

**Found by:** the clients tester, a model.

**Symptom:** After an engine's trip, a 100 kWh battery was scheduled to supply 1,900 kWh. No warning named the connection
limit that the load exceeded.

**Cause:** The relaxation moved the right side of the store's energy balance, which creates energy, and that had the lowest
penalty.

**Fix:** It now moves the lower bound of the level, and only as far as losses alone would take the store. The balance always
holds, so the connection limit is what gives way, and the warning says so.

**Failed attempts:** Cutting the set-points to the projected level made them safe, but the bid and the warning stayed wrong.

**Cost:** None for a feasible plan. A bound's penalty counts in every interval, so that of the connection limit rose from
1,000 to 100,000 to stay the highest.

**Test:** `tests/site/test_physics.py`, `test_store_supplies_only_its_energy_if_the_load_exceeds_the_connection` and
`test_store_that_is_out_of_service_gains_no_energy_in_the_plan`.
