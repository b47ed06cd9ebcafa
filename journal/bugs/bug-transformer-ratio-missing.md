# A meter behind transformers was read at its secondary values

**Found by** the tester of public reports, a model.

**Symptom.** A P1 meter gave 5.2 MWh for 208.4.

**Cause.** Only a register map had a factor.

**Fix.** Every meter's table has `transformer_ratio`, and the commissioning steps ask for it. No telegram states the ratio, so it cannot be detected.

**Test.** `test_transformer_ratio_multiplies_any_meters_values` in `tests/equipment/test_poller.py`.

**Cost.** None.
