# Under an override, one idle charger without a link stopped all charging

**Found by** the equipment tester, a model.

**Symptom.** Under an override of 90 kW, three trucks got 0 kW instead of 67.5, while the set-points published 90.

**Cause.** The others left room for the permanent fallback of 100 kW, although the charger had accepted one of 22.5 kW. The division of an override ignored that room, and so did the other chargers' fallbacks.

**Fix.** The agent saves each charger's accepted fallback with its expiry, and reserves that. While a new one is unanswered, it reserves the higher power until the earlier expiry. The division, its warnings and the other fallbacks subtract the room of unreachable chargers from an override.

**Test.** `test_others_leave_room_for_the_fallback_that_an_unreachable_charger_has_accepted` in `tests/chargers/test_fallbacks.py`.

**Cost.** For the first `timeout_s` without a link, the set-points still publish the whole override. The plan kept the present room for all intervals, until [a later fix](bug-override-hides-later-reserve.md).
