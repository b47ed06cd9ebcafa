# A generator jumped from its override to the plan

**Found by:** a review of the overrides' code, by a model.

**Symptom:** After an override of 20 kW, a generator with `ramp_kw` = 50 was set to 300 kW at once.

**Cause:** Only states that change within an interval followed an override, and a generator's is its last output.

**Fix:** The set-points after an override rise from its output at the ramp rate, and that output is recorded as the state.
As after an outage, a fall is not limited.

**Cost:** None.

**Test:** `tests/site/test_physics.py`, `test_generator_ramps_up_from_the_output_of_its_override`.
