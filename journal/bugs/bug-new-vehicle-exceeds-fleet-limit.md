# A vehicle that plugs in can exceed the fleet's limit

**Found** by a model, during the fixes to the chargers.

**How it shows.** One charger has a limit of 100 kW, which is the whole fleet's. A vehicle at a second one may start at its fallback of 10 kW.

**Cause.** The limits leave no room for the fallback of a connected charger without a vehicle.

**Still open.** That room would be unused most of the time. The excess lasts until the new profiles arrive or, without the agent, the old ones expire. `fallback_kw = 0` prevents it, except at a charger that accepts no default profile.

**Failed attempt.** While their power was in use, the agent suspended the fallbacks: each default profile became an absolute one with a first period of 0, which ended with the limits. Where a charger refused that, the limits left room for its fallback. Absolute profiles began a day early. The equipment tester, a model, found five cases that were worse than the bug, so it was undone:

| Case | With the attempt, in kW | Without it |
| --- | --- | --- |
| One truck at four chargers that reject a second period, with 100 kW of the connection free | 0 | 43 to 45 |
| A vacant charger rejects one renewal of its suspension | 0, until it reconnects | 43 to 45 |
| Three chargers keep only a schedule's first period, and the agent is gone | 40, 0, 0 | 40 each |
| Their clocks are reset to 1970, and the agent is gone | 40, 100, 100, at a limit of 120 | 40 each |
| One clock is an hour behind, and the agent is gone | 100, 40, 40 | 40 each |

So the permanent fallback must depend on neither a clock nor a later period, and an absent vehicle must take no room. `test_vacant_charger_keeps_a_fallback_that_needs_no_clock_and_takes_no_room` in `tests/chargers/test_fallbacks.py` keeps that. An expiring suspension at stack level 1 was not tried; some chargers have only level 0.

**Test.** `test_vehicle_that_plugs_in_keeps_the_sum_within_the_fleets_limit` in `tests/chargers/test_known_bugs.py`, an expected failure.
