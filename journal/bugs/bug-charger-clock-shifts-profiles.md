# A charger's wrong clock shifts its profiles

**Found** by the equipment tester, a model, while it broke [the suspension of fallbacks](bug-new-vehicle-exceeds-fleet-limit.md). These two cases are older.

**How it showed.** A charger whose clock is 3 minutes behind keeps its limit of over 90 kW for that long after another has returned to its fallback of 60, at a fleet limit of 120. An override's default profile has not begun on a clock that is set back by more than `CLOCK_MARGIN_MS`, so no limit applies.

**Cause.** Only an absolute profile can end at a given time, and the charger's clock decides when that is.

**Still open.** Beginning the profiles a day early let a clock that was an hour behind keep 100 kW for that hour, and was undone. Shifting them by the measured `ClockOffset` was not tried: a session's first profiles precede its samples, and a charger may set its clock at any heartbeat.

**Test.** The two tests with this file's name as their reason in `tests/chargers/test_known_bugs.py`, expected failures.
