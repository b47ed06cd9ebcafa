# After a lost disk, nothing was restored from cold storage

**Found by** the storage tester, a model.

**How it showed.** `restore-segments` printed "Restored 0 segments" and exited 0. The same tester suspected that one damaged cold segment would end a restore early, which was so.

**Cause.** It copied only segments with a `.moved` marker, and the markers were on the lost disk.

**Fix.** It copies every segment that the data directory lacks or holds damaged, from the top down, and checks each one's hashes against the validator's blocks. An empty `restored-*` file makes the running validator remove those heights from its gaps. A damaged segment is named at the end.

**Cost.** The command reads the validator's own copy of each segment in the source. The validator lists its data directory four times a second.

**Test.** `tests/storage/test_offload.py`, `test_restore_fills_the_gap_of_a_running_validator_after_a_lost_disk` and the three after it.
