# A return was refused because a later temperature had come first

**Found by:** a second clients tester, a model.

**Symptom:** A freezer kept 0 kW past its hard limit.

**Cause:** A device had one time for all its reports.

**Fix:** The state, `in_service` and `sessions` each have their own. A key is ignored if a later report has set it, and a
message is refused if that leaves nothing new.

**Failed attempt:** Refusing only if all keys are older confirmed a retry whose temperature had the time of the one in use.

**Cost:** None.

**Test:** `tests/site/test_control_faults.py`, `test_late_return_applies_although_a_later_temperature_is_in_use`.
