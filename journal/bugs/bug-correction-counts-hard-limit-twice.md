# A correction counted a zone under its hard limit twice

**Found by:** a second clients tester, a model.

**Symptom:** A site with one freezer of 150 kW bought 292 kW, and a neighbour was cut by 200 kW instead of 50.

**Cause:** A correction takes what the meters show beyond the set-points in force as uncontrolled, and was given the planned
ones.

**Fix:** It gets the served set-points and the state that they have led to. A device that is overridden to the interval's end
is left out of that interval, and keeps its earlier plan there.

**Cost:** After a correction, an overridden generator's later bids ramp up from 0.

**Test:** `tests/site/test_control_faults.py`, `test_correction_counts_a_device_that_has_left_its_plan_once`.
