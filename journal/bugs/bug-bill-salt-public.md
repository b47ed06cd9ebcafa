# A bill's salt was public until the site's first reading

**Found by** the guards tester, a model, as a lead that another one confirmed.

**How it showed.** A neighbour recovered a whole bill from the digests in its own proof.

**Cause.** The salt came from the meter's first reading alone.

**Fix.** It comes from every meter's first reading and from all declarations and owners' entries. A bill has nothing private before one of those exists.

**Cost.** Two hashes per interval, and one per block with such entries.

**Test.** `tests/market/test_verdicts.py`: `test_bill_of_a_site_without_a_reading_has_a_salt_that_others_cannot_compute`.
