# Each start of the agent cleared its own fallback

**Found by** the equipment tester, a model.

**Symptom.** A charger's link failed one round trip after the agent's restart. It then had no profile, and the chargers drew 175 kW at a fleet's limit of 120.

**Cause.** `ClearChargingProfile` for all default profiles was sent in each run and after each boot, and the others left room only for the fallback.

**Fix.** The agent saves that it has cleared a charger, with its serial number, and does not repeat it. From the request until a fallback is accepted, the charger counts with its `max_kw`, also across restarts. Clearing each stack level above 0 and each connector would spare the fallback altogether, but takes a call for each level, and their number must be queried.

**Test.** `test_restarts_of_the_agent_and_the_charger_clear_no_fallback` and `test_others_leave_room_for_the_rating_of_a_charger_without_a_fallback` in `tests/chargers/test_fallbacks.py`.

**Cost.** A default profile that is installed later stays. At the first contact, which includes the upgrade from 0.4.0, a charger had no default for one round trip, until [a later fix](bug-first-contact-clears-fallback.md).
