# An archive that had been absent once stayed missing

**Found by** the storage tester, a model, on real processes.

**How it showed.** A validator started once without its archive. With the files back, it counted over 1,000 intact blocks as lacking, and withheld them from a peer with a new disk.

**Cause.** The manifest kept the gaps, and the scrubber skipped a segment without sealed heights.

**Fix.** The scrubber checks every segment that has a file, and takes its intact heights out of the gaps. After a segment that has returned, it goes on without its pause.

**Cost.** One manifest write for each such segment.

**Test.** `test_returned_segments_are_no_gap` in `tests/storage/test_scrubber.py`.
