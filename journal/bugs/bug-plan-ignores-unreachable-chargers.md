# Plans ignored the room kept for unreachable chargers

**Found by** the fleet's author, a model.

**Symptom.** The plan counted on the fallback of an unreachable charger without a vehicle, which the limits withheld, so vehicles were short without a warning.

**Cause.** Only vehicles were reported to the fleet.

**Fix.** The fleet's state has `reserved_kw`, which lowers its `max_kw` in plans and divisions.

**Test.** `test_plan_leaves_room_for_an_unreachable_charger_without_a_vehicle` in `tests/chargers/test_quirks.py`.

**Cost.** The room is kept in all 96 intervals until the charger returns.
