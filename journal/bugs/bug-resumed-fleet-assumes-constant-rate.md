# A resumed simulation forgets what its vehicles have charged

**Found** as a known issue of 0.4.0.

**How it shows.** A vehicle that needs 100 kWh has all of it halfway through its stay. After a resumption there, it gets 50 kWh more.

**Cause.** The checkpoint has no energy by vehicle, so `FleetTimeline` assumes a constant rate.

**Fix.** The checkpoint has the energy of each stay. One without it resumes as before.

**Test.** `test_resumed_simulation_delivers_only_the_energy_that_a_vehicle_lacks` in `tests/fleet/test_fleet.py`.

**Cost.** One number for each present vehicle.
