# The backfill stopped while a segment was sealed

**Found by** the project's own records.

**How it showed.** At 40,000 sites, nine wiped validators still lacked some of the first 320 blocks when the comparison gave up after 60 s. One was seen sealing.

**Cause.** The backfill paused during every sealing, so that the log would not grow with the gap.

**Fix.** It pauses only while the log holds three segments' worth of blocks. The run at 40,000 sites was not repeated.

**Cost.** During a backfill the log can hold one more segment's blocks.

**Test.** `tests/simulator/test_backfill.py`, `test_backfill_goes_on_while_a_segment_is_sealed`.
