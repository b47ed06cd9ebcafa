# With a charger offline, the limiter oscillated around its limit

**Found by:** By a further equipment tester, a model, after the second fix.

**Symptom:** The meter alternated between 440 and 300 kW at a limit of 400 kW.

**Cause:** The room for an unreachable charger was subtracted from the limiter's adjustment, as from an override, although the plan that it replaces leaves that room out.

**Fix:** An adjustment is the vehicles' power.

**Test:** `tests/fleet/test_fleet.py`, `test_limiters_adjustment_is_the_vehicles_power_beside_an_unreachable_charger`.

**Cost:** None.
