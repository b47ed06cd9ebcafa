# The disk forecast was too long after a lost disk

**Found by** the storage tester, a model.

**How it showed.** A recovered validator whose peers had moved half of the segments forecast twice their days.

**Cause.** The segments that the directory knew were divided by the district's whole age.

**Fix.** The mean size of a stored block is multiplied by the highest sealed height. The free space is that of the fuller file system if the archive has its own.

**Cost.** The command reads each segment's index.

**Test.** `tests/storage/test_offload.py`, `test_size_of_the_history_includes_the_heights_that_are_missing`.
