# The remedy for a full disk failed on a full disk

**Found by** the storage tester, a model.

**How it showed.** The validator stopped and advised `move-segments`, which failed with the same advice.

**Cause.** The `.moved` marker had a line of text, and so needed a data block before the original was removed.

**Fix.** The marker is an empty file, and its existence counts. Markers of earlier releases still do.

**Options that were dropped.** Removing the original first would turn it into a gap if the command were killed. Renaming it to the marker and truncating that would also truncate a backup made of hard links.

**Cost.** A file system that cannot even take a directory entry still refuses.

**Test.** `tests/storage/test_offload.py`, `test_full_disk_can_be_relieved`.
