# A brief step back of the clock applied an interval's set-points twice

**Found by:** the clients tester, a model.

**Symptom:** A battery reported 100 kWh, the clock stepped back across the quarter-hour for 2 s, and the model had 200
kWh.

**Cause:** After a step back, a later measurement describes the present, which is right if that step corrects the clock.
Nothing undid that.

**Fix:** A step back saves the states. If the clock then steps past the time that it left, they are restored. A clock
that merely runs enters that interval earlier.

**Failed attempt:** Applying only the last measurement again left a trip in the earlier interval. The meters tester, a
model, found that; see `test_brief_step_back_does_not_move_a_trip`.

**Test:** `tests/site/test_control_faults.py`, `test_measurement_counts_once_after_a_step_back_across_a_boundary`.

**Cost:** None measured.
