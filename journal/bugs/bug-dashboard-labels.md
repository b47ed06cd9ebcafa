# The dashboard's labels misled

**Found by:** By the dashboard tester, a model.

**Symptom:** The ledger's repeat of a provisional plan read as a site's request. A price that a provisional plan still bound lost its notice once a later plan was certified. The feeders that set a later price were not named.

**Cause:** No header said that a solve was a repeat, and only the latest schedule's certificate was shown.

**Fix:** An open solve states `is_repeat`, and each planned interval its `provisional_solve`. The site's card names the congested feeders, but not their limits.

**Test:** `tests/gateway/test_dashboard_figures.py`.

**Cost:** One byte in each header with an open solve.
