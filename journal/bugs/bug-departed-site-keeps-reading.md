# A site that had left read every member's rows

**Found by:** The guards tester, a model.

**Symptom:** Three days after its exit, a site's three keys read the whole schedule, and a quorum could not revoke its meter's key.

**Cause:** Its keys stay members' keys so that it can read its bills, and nothing limited them to that. Only an exchange replaced a meter's key, and none is possible after an exit.

**Fix:** After its last interval, such a key cannot read the schedule's rows. A revocation accepts the meter key of a site that has left. Headers and summaries stay readable, since they prove its bills.

**Test:** `tests/client/test_reads.py`, `test_site_that_has_left_reads_no_later_row_but_its_own`, and `tests/membership/test_former_meter_keys.py`.

**Cost:** None.
