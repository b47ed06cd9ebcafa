# Local set-points after an override lag by one plan

**Found** by a model, with a script of the equipment tester that sums a pump's published set-points.

**How it showed.** A pump needed 50 kWh in half an hour, and an override held it at 0 for the first quarter. Its published set-point for the second stayed at 100 kW, which is 25 kWh. When that interval began, it got 196 kW.

**Cause.** An override does not discard the local plan, so only the next interval's plan starts from the true state.

**Still open.** No fix was tried. The device gets its energy, but a program that reads ahead sees too little.

**Test.** `test_local_set_points_after_an_override_make_up_for_it_at_once` in `tests/site/test_issued_states.py`, an expected failure.
