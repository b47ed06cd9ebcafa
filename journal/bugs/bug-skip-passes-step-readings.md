# A simulation skips time before its meters have reported a load step

**Found by:** the run of 40,000 sites, and a smaller one on an overloaded machine.

**Symptom:** A load step got its solve after 138 s of simulated time, and the end of another after 71 s. The ledger shows that their readings were signed only after a skip of 60 s.

**Cause:** On a slow machine the launcher pauses the meters until their earlier readings are saved. It then chose the skip from the clock, which had already passed the times of the step's readings. The validators were not at fault.

**Fix:** The skip is chosen from the time until which the meters have run. If that choice has passed, the meters only catch up.

**Test:** `test_time_is_not_skipped_before_the_meters_have_reported_a_step` in `tests/simulation/test_pacer.py`.

**Cost:** None. The large run's ledger was not kept, so there the cause is inferred from the same pattern of heights.
