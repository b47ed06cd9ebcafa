# A check meter's exchange billed an unused schedule to the neighbours

**Found by** the money tester, a model.

**How it showed.** A site stood still while its check meter was dead, and its neighbour paid 108 as `feeder_loss`.

**Cause.** A check meter was estimated at its sites' schedules.

**Fix.** It is estimated at its sites' meters plus the surveyed loss. The estimate follows their late corrections, for a week even if the check meter has skipped that time.

**Cost.** An interval that a check meter covers only in part shows no gap.

**Test.** `tests/market/test_late_readings.py`, `test_time_without_a_check_meter_shows_no_loss`.
