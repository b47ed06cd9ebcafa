# A crash at the first contact left a charger without a limit

**Found** by a model, as the cost of [an earlier fix](bug-restart-clears-own-fallback.md).

**How it showed.** Between `ClearChargingProfile` and the fallback that followed it, a new charger had no default profile.

**Cause.** One request cleared all default profiles, so the fallback had to come second.

**Fix.** The fallback comes first. The agent then reads `ChargeProfileMaxStackLevel`, and clears each level above 0 and each connector. It repeats the fallback after each request that has removed something, since a charger may ignore the criteria. A temporary `ChargePointMaxProfile` would take fewer calls, but could replace the installer's.

**Test.** `test_clearing_an_earlier_default_profile_spares_the_fallback` in `tests/chargers/test_fallbacks.py`.

**Cost.** The first contact takes one call for each stack level and connector.

**Still open.** A charger that does not state that key, which OCPP 1.6 requires for smart charging, is still cleared at once. That case of the test is an expected failure.
