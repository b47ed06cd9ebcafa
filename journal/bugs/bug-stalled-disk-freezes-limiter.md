# A stalled disk froze the limiter's last step

**Found by:** By the equipment tester, a model, after the first fix.

**Symptom:** A battery kept discharging 190 kW after the load had gone, and the site exported 170 kW at a limit of 50 kW.

**Cause:** Gateways serve only saved set-points, and the first fix dropped only expired ones.

**Fix:** While a write is slow, a device that the limiter moves or has moved gets its latest set-points.

**Test:** `tests/deployment/test_stalled_disk.py`, `test_steps_of_the_limiter_do_not_wait_for_the_disk`.

**Cost:** A restart during the stall returns to the last saved step.
