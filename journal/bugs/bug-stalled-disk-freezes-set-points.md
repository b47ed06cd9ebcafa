# A stalled disk kept an expired override in force

**Found by:** The clients tester, a model.

**Symptom:** 75 s after its expiry, an override still discharged a battery at 200 kW, and `site status` exited 0.

**Cause:** Set-points are served only once saved, and the last saved ones were written whatever their age.

**Fix:** While a write lasts over 0.5 s, the saved lists advance with the clock, so each device gets the next saved set-point, and none after the list's end. A write of 10 s is the problem `disk_stalled`. Serving unsaved set-points instead would follow an override that a restart forgets.

**Test:** `tests/deployment/test_stalled_disk.py`.

**Cost:** A set-point can outlive its expiry by one second on a stalled disk.
