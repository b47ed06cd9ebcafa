# A recovery discarded restored segments if the tip was within a solve

**Found by:** By the recovery tester, a model, after the first fixes.

**Symptom:** 60 s after `restore-segments`, the validators still reported the earlier height, and a recovery at that height lost a saved reading.

**Cause:** Restored segments are adopted between maintenance jobs, and a job waited 256 s for a solve that a halt kept open.

**Fix:** After 3 s without a block, a job runs at full speed. A sealing that is under way can still replace a segment of the same range that is restored during it; the restore must then be repeated.

**Test:** `tests/simulator/test_continuous_solves.py`, `test_solve_that_a_halt_keeps_open_delays_no_job`.

**Cost:** A job competes with the first rounds after a pause of 3 s, for one step.
