# The dashboard's halt test failed in about one run of ten

**Found by:** CI

**Symptom:** With two of four validators withholding, the API reported a halt since 00:10, and the test expected 00:06,
the fault's start.

**Cause:** The test was wrong. Both validators still vote with one honest validator, so up to seven more blocks were
finalized in ten recorded runs, and the launcher skipped a minute whenever all readings were saved. The reported time
was right.

**Fix:** A split, which halts at once while all validators answer, now checks the exact minute. With withholders, the
test compares the page and the API at one height, and bounds the halt's start by the last block.

**Test:** `tests/district/test_dashboard.py::test_halt_is_shown_with_its_time_also_after_a_reload`

**Cost:** One more case of about 25 s.
