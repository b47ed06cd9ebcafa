# A simulation's report lacks the ledger's last roll

**Found by:** a model that used the dashboard as a member would.

**Symptom:** In 2 of 6 runs, the dashboard showed one more solve than the report and the CSV files.

**Cause:** The launcher stopped following the ledger before it wrote the report, while the validators, the sites and their clocks kept running.

**Fix:** The simulated time stops when the run ends, so no roll becomes due. The validators cannot stop instead, since the report compares what they serve.

**Test:** `tests/district/test_run_end.py` advances the clock to the next roll while the report is written.

**Cost:** None. A run that ends after a number of solves still leaves out one that has already followed its last.
