# Slow vehicles got limits above the override and the connection

**Found by** the protocols tester, a model.

**Symptom.** Three vehicles that had been slow drew 175 kW under an override of 90 kW, at a connection of 120 kW.

**Cause.** The power that tests a slow vehicle was measured against the fleet's `max_kw` alone. The fallbacks ignored the connection and overrides too.

**Fix.** `allocation.grant_limits` has one maximum for all limits: the lowest of the fleet's, an exception's, and what the other devices' set-points leave of the connection and, without a schedule, of `fallback_limit`. The fallbacks are scaled to the connection and `fallback_limit`, and the default profile has a first period that lasts as long as an override or outage.

**Test.** `test_override_limits_a_slow_vehicle_and_the_fallbacks` in `tests/chargers/test_quirks.py`. `tests/chargers/test_closed_loop.py`.

**Cost.** An override below the fallbacks' sum rewrites each charger's default profile twice. The plan treats the connection as an interval's mean, so at that limit a vehicle can get less than its share until its meter value corrects the model. An override below `min_charging_kw` charges nothing.
