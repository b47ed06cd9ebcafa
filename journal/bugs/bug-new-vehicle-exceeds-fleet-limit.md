# A vehicle that plugs in can exceed the fleet's limit

**Found** by a model, during the fixes to the chargers.

**How it shows.** One charger has a limit of 100 kW, which is the whole fleet's. A vehicle at a second one may start at its fallback of 10 kW.

**Cause.** The limits leave no room for the fallback of a connected charger without a vehicle.

**Still open.** That room would be unused most of the time. The excess lasts until the new profiles arrive or, without the agent, the old ones expire. `fallback_kw = 0` prevents it.

**Test.** `test_vehicle_that_plugs_in_keeps_the_sum_within_the_fleets_limit` in `tests/chargers/test_known_bugs.py`, an expected failure.
