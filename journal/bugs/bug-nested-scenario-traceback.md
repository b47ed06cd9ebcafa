# The generator failed for a feeder without a profile

**Found by:** The history tester, a model.

**Symptom:** `scenario generate --nested-feeders` ended in an `IndexError` with 5 or 6 sites.

**Cause:** The estimated demand of devices without any profile was a scalar.

**Fix:** It always has the profiles' length.

**Test:** `tests/scenario/test_generator.py`, `test_smallest_districts_can_have_nested_feeders`.

**Cost:** None.
