# One incomplete segment blocked every move

**Found by** the storage tester, a model.

**How it showed.** A validator was down while its peers moved segments past its height. Its own `move-segments` then always failed at the segment that it held in part.

**Cause.** The first error ended the loop.

**Fix.** An incomplete segment stays, and the command says so. A damaged one stays too, and is named after the others have been moved.

**Options that were dropped.** Moving the part as it is: the validator may seal further blocks into the file between the copy and the removal.

**Cost.** One segment per such outage stays on the disk.

**Test.** `tests/storage/test_offload.py`, `test_incomplete_segment_stays_and_the_others_are_moved`.
