# A client's timeouts ignored the sites that had joined

**Found by** a tester, a model, as a lead.

**How it showed.** It was not run. Past 2,000 sites a relay defers entries for longer than such a client waited.

**Cause.** Validators scale with the current number of sites, and clients used that of the genesis.

**Fix.** Each outcome has the number, and a `Verifier` keeps the highest that it has seen.

**Cost.** 1 to 3 bytes per header. A new client's first entry still has the founding timeouts.

**Test.** `tests/client/test_clients.py`: `test_timeouts_follow_the_site_count_of_verified_headers`.
