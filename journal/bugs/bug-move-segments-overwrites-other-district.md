# A move overwrote another district's segments

**Found by** the storage tester, a model.

**How it showed.** Two districts used one destination. Both moves exited 0, and the first district's heights 1 to 1,024 were gone.

**Cause.** A segment's name holds only its heights, and the copy replaced any file of that name.

**Fix.** An existing file is replaced only if it is of this district and its hashes link to this validator's blocks. That also protects the other side of a fork.

**Cost.** A damaged file in the destination must be removed by hand.

**Test.** `tests/storage/test_offload.py`, `test_segments_of_another_ledger_are_not_overwritten`.
