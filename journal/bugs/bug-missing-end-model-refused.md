# A SunSpec list without its end model was refused

**Found by** the tester of public reports, a model.

**Symptom.** `probe` exited 1, although the meter's model was found.

**Cause.** The list ended only at 0xFFFF.

**Fix.** It also ends at 0, and at a register that fails twice while the marker can be read. One failure is not enough, since that could hide a second meter.

**Test.** `test_list_without_the_end_model_keeps_its_models` in `tests/equipment/test_sunspec.py`.

**Cost.** Three more requests in such a device's discovery.
