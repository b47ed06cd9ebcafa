# Correcting `feeder_loss_ppm` opened a case

**Found by** the money and operator testers, both models.

**How it showed.** Setting the true loss opened `feeder_gap` with a residual of 0.

**Cause.** The step test kept a baseline that the old loss had been subtracted from.

**Fix.** A change of the parameter restates the baseline, so the step test loses nothing of what it has learned.

**Cost.** None.

**Test.** `tests/membership/test_departures.py`, `test_change_of_the_surveyed_loss_opens_no_case`.
