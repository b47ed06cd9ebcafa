# Chargers that accept only one schedule period exceeded an override

**Found by** the equipment tester, a model.

**Symptom.** Three such chargers drew 230 kW under an override of 90. Release 0.4.0 gave them 90 kW.

**Cause.** An override's fallback has two periods. Its rejection counted like that of a `TxProfile`, so the charger kept its present draw as a floor.

**Fix.** The two refusals are separate, and only a `TxProfile`'s makes a charger uncontrolled. Limits are sent before the fallback. If two periods are not accepted, the agent sends the lower power alone, and restores the permanent one afterwards.

**Test.** `test_charger_with_one_schedule_period_gets_an_overrides_fallback` and `test_charger_that_rejects_its_fallback_is_controlled_by_its_limits` in `tests/chargers/test_fallbacks.py`.

**Cost.** If the agent is gone when the override ends, such a charger keeps the lower fallback until the agent returns.
