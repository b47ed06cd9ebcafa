# An amount in both registers hides a theft and takes rent

**Found by:** the money tester, a model, on four validators.

**Symptom:** A meter that read 25% low and added 500 kW to both registers raised no flag in six hours. The same addition raised a site's rent from 90.68 to 258.07.

**Cause:** The gap tests' bounds and the pools' weights used the sum of both registers, which only the meter's rating bounded. No other meter confirms more than the net energy.

**Fix:** Both use the magnitude of each interval's net energy. Bounding the sum by the connection was rejected: a site that may supply could still have added its whole limit.

**Test:** `tests/final_run/test_unconfirmed_energy.py`. The independent checker now expects the exact weight, where it had allowed a range.

**Cost:** Energy that a site draws and returns within one interval earns no share, and its losses are not expected. A feeder that mostly serves a battery which reverses that fast needs a larger meter tolerance.
