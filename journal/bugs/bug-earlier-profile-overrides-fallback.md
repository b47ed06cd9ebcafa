# An earlier system's default profile outranked the fallback

**Found by** the tester of public reports, a model.

**Symptom.** Without the agent, three chargers drew 300 kW instead of 30.

**Cause.** Nothing cleared default profiles at higher stack levels.

**Fix.** The agent clears all default profiles before it sets its own, once for each charger.

**Test.** `test_vehicle_gets_a_profile_that_expires_and_is_renewed` in `tests/chargers/test_ocpp.py`.

**Cost.** For one round trip the charger has no default. At first the agent cleared in each run and after each boot, which [removed its own fallback](bug-restart-clears-own-fallback.md).
