# RTU requests followed responses without the silent interval

**Found by** the protocols tester, a model.

**Symptom.** A strict meter failed 17 of 20 probes.

**Cause.** pymodbus' asynchronous client adds no gap.

**Fix.** The bus waits 3.5 characters, and at least 1.75 ms.

**Test.** `test_rtu_frames_are_separated_by_three_and_a_half_characters` in `tests/equipment/test_modbus.py`.

**Cost.** 2 ms a request at 19,200 baud.
