# A late trip report gave a vehicle negative energy

**Found by:** a tester of the sites' fixes, a model.

**Symptom:** A charger's modelled energy was -2.96 kWh, so the vehicle was planned more than it needed.

**Cause:** The trip preceded a reported change of vehicle. All set-points since the trip were subtracted from the new
vehicle's energy.

**Fix:** That energy stops at 0, and a late return adds only the set-points since the vehicle's arrival.

**Cost:** None.

**Test:** `tests/site/test_control_faults.py`, `test_late_trip_report_takes_no_energy_of_the_previous_vehicle`.
