# Energy from a vehicle's first minutes was planned again

**Found by:** the clients tester, a model.

**Symptom:** A vehicle arrived at 09:16 and reported 30 of 60 kWh at 09:29. Another 60 kWh were planned.

**Cause:** The state was reset until the session's first whole interval.

**Fix:** Energy counts from the arrival. A value from before the arrival does not count, nor does one from an interval
in which the previous vehicle was still there; the next measurement corrects that.

**Test:** `tests/site/test_control_faults.py`, `test_energy_counts_from_the_arrival_on`.

**Cost:** None measured.
