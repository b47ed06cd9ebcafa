# A restart with an edited device file rewrote the interval's past

**Found by:** the clients tester, a model

**Symptom:** The set-points took a battery of 100 kWh to 132 kWh.

**Cause:** The row was planned again from the start of the stored interval, as if the new set-points had applied since
then.

**Fix:** The remaining devices follow their stored plans until the restart, and new devices begin then.

**Test:** `tests/site/test_control_faults.py`,
`test_restart_with_an_added_device_keeps_the_effect_of_earlier_set_points`

**Cost:** None.
