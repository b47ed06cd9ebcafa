# A correction after a generator's trip ended its agent

**Found by:** the solves tester, a model.

**Symptom:** `ArithmeticError: the relaxation of an infeasible program failed`.

**Cause:** The first output was bound near the set-point in force, 0 kW, and by the ramp row near the previous interval's
output, 400 kW.

**Fix:** In a correction, the ramp row starts from the last output moved to within one ramp of the set-point in force, so the
two always intersect. The random test also found that a correction from the very start of an interval lacked the set-points
in force, and raised `IndexError`.

**Cost:** None.

**Test:** `tests/site/test_control_faults.py`, `test_correction_after_a_generators_trip_plans_from_the_set_point_in_force`
and `test_restart_changes_no_set_point_after_any_inputs`.
