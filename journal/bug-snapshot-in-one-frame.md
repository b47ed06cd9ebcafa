# A snapshot travels in one frame (open)

**Found by** the project's own records: at 40,000 sites the snapshot has 124 MB, and a restarted validator votes after 36 s.

**How it shows.** The node cannot see a frame's progress. If a snapshot takes longer than the timeout, it asks further peers, which then share its link. It still catches up, since a late response is accepted. In the simulator, with each snapshot delayed by 30 s, three peers sent 20; a real peer ignores requests while it has a backlog.

**Options.** None was built. Plain chunks cannot be checked until the last one has arrived, so each lying peer could hold the validator for one timeout per chunk instead of one in all. Chunks that can be checked need their hashes in the header or from `f + 1` peers, which is a new protocol.

**Test.** `tests/simulator/test_sync.py`, `test_snapshot_on_a_slow_link_is_sent_once`, is expected to fail.
