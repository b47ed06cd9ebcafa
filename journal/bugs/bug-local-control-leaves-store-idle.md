# Local control leaves a heat store idle after a boiler's trip

**Found by:** the clients tester, a model, on real agents.

**Symptom:** After a day without a schedule, a site's boiler tripped. Its set-points drew 200 kW of heat that no site supplied, and its store kept its 200 kWh.

**Cause:** Every plan ends with a store at `initial_kwh`. Without a source, only the same unsupplied heat can refill it, so discharging saves nothing.

**Attempts:** A price on that draw left the store idle. A price that falls over the day discharged it first, but later raised the draw to 300 kW, and the day's from 4,800 to 4,821 kWh.

**Fix:** [Ordered penalties](../local-control.md) make the final level a goal that ranks below unsupplied heat.

**Test:** `test_store_replaces_a_tripped_boiler_before_any_unsupplied_draw` in `tests/site/test_local_heat.py`.
