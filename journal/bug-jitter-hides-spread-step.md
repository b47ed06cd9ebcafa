# Jitter can hide a small step of all sites for over a minute

**Symptom:** Every site's load steps by 2% at once, and samples are up to 270 ms old. Half of the step is planned after 38 s in the median, but some steps take 60 to 120 s or more. The same step on one site takes under 20 s.

**Cause:** Each meter must prove its own 2%, which takes about 15 s of a span that begins after the step. A periodic reading can cut that span, and the ledger does not combine the sites' bounds, whose errors would cancel.
The [numbers](noisy-drift.md) show that such steps were also late before drift used bounds. One site's step was not: with registers that update each 997 ms, the slowest of 12 took 10 s before, and 85 s with bounds. That case has no test.

**Test:** `test_step_of_all_noisy_sites_reaches_a_schedule_within_a_minute` is expected to fail.
