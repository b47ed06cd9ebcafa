# A flagged site had a gap from before its join held

**Found by** a review of the fix for [suspects that join](bug-departed-site-held.md).

**How it showed.** A site joined during a theft, and was flagged for a forged reading. It had the whole gap held.

**Cause.** Only a suspect's hold excluded the earlier gap.

**Fix.** A flagged site's part is also at most the gap since its join (`bills.py`).

**Test.** `tests/membership/test_suspect_holds.py`, `test_flagged_joiner_has_no_gap_from_before_its_join_held`.
