# A torn write revived a frame of a recycled log segment

**Found by:** `test_repeated_crashes[7]`, which failed in 11 of about 2,100 runs, since the segments' salts are random.

**Symptom:** After a power loss the store reported a missing segment, and the validator gave up its right to vote until it had rejoined.

**Cause:** Dropped segments are overwritten, and only the salt tells a new frame from an old one. The checksum does not cover it. A write that was torn just after its salt
therefore turned an old frame at the same offset into an intact one. On a real disk that needs a sector boundary there.

**Wrong guess:** I expected the `CONTINUED` frame to have overtaken its successor's name. The frame was one of the file's earlier life.

**Fix:** Every frame states the position that was durable before it, which in all releases is at least its segment's start. An old frame's is lower, and it is now ignored.
A checksum over the salt would have changed the format.

**Test:** `tests/storage/test_crashes.py`, `test_write_torn_after_its_salt_revives_no_frame_of_a_recycled_segment`.
