# A vehicle that plugs in can exceed the fleet's limit

**Found** by a model, during the fixes to the chargers.

**How it shows.** One charger has a limit of 100 kW, which is the whole fleet's. A vehicle at a second one may start at its fallback of 10 kW.

**Cause.** The limits leave no room for the fallback of a connected charger without a vehicle.

**Options.**

| Option | Result |
| --- | --- |
| Reserve each vacant connector's fallback | With the default equal shares, a lone truck at ten chargers of 400 kW gets 40 kW instead of 100. |
| Lower the permanent fallbacks while the agent runs | They stay low when it is gone. |
| Begin the default profile with a period of 0 that ends with the limits (chosen) | The whole power is usable, and the chargers still return to their fallbacks. |

**Fix.** Every connector counts with its default limit, even beside a lower `TxProfile`, since its vehicle may be replaced. The agent suspends the fallbacks when the limits need their power. A limit above its default expires no later than the first time at which returning fallbacks would exceed the sum. A charger with a vehicle that no `TxProfile` controls is not suspended. An absolute profile now begins a day early instead of 5 minutes, since a default that has not begun on a slow clock would be no limit at all.

**Wrong guess.** Any limit up to a connector's default seemed free, since that is counted. The closed loop showed sums rising from 120 to 144 kW just after an override of 60. Nothing rises now while the sum is above its maximum.

**Test.** `test_vehicle_that_plugs_in_keeps_the_sum_within_the_fleets_limit` in `tests/chargers/test_fallbacks.py`, and `tests/chargers/test_closed_loop.py`, which checks the worst later sum after every accepted profile.

**Cost.** A suspended charger gets one more profile every 150 s, and a vehicle that plugs in after the agent has stopped waits up to 300 s. Chargers that accept only one period take the first option for their vacant connectors.

**Still open.** At such a charger, an occupied connector counts only with its `TxProfile`, since its fallback would otherwise cap every other vehicle. If its vehicle is replaced within 300 s of the agent's stop, the sum can exceed its limit. `test_vehicle_that_replaces_another_at_a_one_period_charger_keeps_the_sum` is an expected failure.
