# An override hid the later fallback of an unreachable charger

**Found** by a model, as the cost of [an earlier fix](bug-offline-charger-stops-fleet.md).

**How it showed.** An unreachable charger had a fallback of 20 kW during an override, and 60 kW after it. The status warned that a truck would lack 13.2 kWh, and it would lack about 50.

**Cause.** The fleet's state had one reserve for all times.

**Fix.** It also has the reserve's later growth, which plans and the warning for the time after the override subtract. The division of the override still uses the present reserve.

**Test.** `test_others_leave_room_for_the_fallback_that_an_unreachable_charger_has_accepted` in `tests/chargers/test_fallbacks.py`, which had expected the 13.2 kWh.

**Cost.** None.
