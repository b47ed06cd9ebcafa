# Set-points after an override ignored what it had delivered

**Found by:** the clients tester, a model.

**Symptom:** They took a battery to -40 kWh, and gave a window 80 of 40 kWh.

**Cause:** The model advanced along the plan only. A `shiftable_load` also had no limit on its set-points, so it followed the
plan in force even when the model knew better.

**Fix:** [The state is recorded](bug-override-empties-store.md) at the end of each override. Every load with windows now gets
at most the energy that its window still lacks.

**Cost:** None.

**Test:** `tests/site/test_physics.py`, `test_devices_that_follow_their_set_points_keep_their_limits`, which integrates the
issued set-points under random overrides, outages, corrections and restarts.
