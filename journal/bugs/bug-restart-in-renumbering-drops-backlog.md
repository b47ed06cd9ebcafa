# A restart during a renumbering deleted the rest of a meter's queue

**Found by** the entries tester, a model.

**How it showed.** A service was killed 0.5 s into a renumbering. Of its 128 queued readings, 117 were then rejected as replays and deleted.

**Cause.** The new tip was durable before the new readings. After the restart the chain no longer looked overtaken, so the old readings were sent as they were. A full disk had the same effect.

**Fix.** The tip records where the latest renumbering began. A service that starts with an older reading in its queue renumbers the queue again before it sends anything, and signs a sample only once if both versions are on disk. Waiting for the first rejection would not do, since a newer reading could be saved before it.

**Cost.** The chain's file has one more field, and such a start takes one synced file per queued reading. The queue needs twice its space meanwhile.

**Test.** `tests/meter/test_service.py`: `test_renumbering_that_is_interrupted_at_any_write_loses_no_reading`.
