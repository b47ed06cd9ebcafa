# A slow snapshot was requested from peer after peer

**Found by** the project's own records: at 40,000 sites the snapshot has 124 MB, and a restarted validator votes after 36 s.

**How it showed.** If a snapshot took longer than the timeout, the node asked further peers, which then shared its link. In the simulator, with each snapshot delayed by 30 s, three peers sent 20.

**Cause.** A snapshot travels in one frame, and the node could not see a frame's progress.

**Fix.** The host tells it how much of each peer's frame has arrived. A node that is a checkpoint behind extends its timeout while a response arrives at 4 Mbit/s, up to 2 MiB and 8 KiB per site. Each further transfer halves that rate, so a slower link gets a few senders at most.

Chunks were not built. Plain ones cannot be checked until the last has arrived, so a liar gains as much time from them. Checked ones need their hashes in the header or from `f + 1` peers. So a transfer still begins again if its connection closes.

**Cost.** A faulty peer can hold such a node for 11 s at 400 sites and 11 minutes at 40,000, instead of one timeout, and each further one in a row for up to twice as long as the last. Peers are asked in a random order.

**Tests.** `test_snapshot_on_a_slow_link_is_sent_once` and `test_peer_that_sends_an_endless_snapshot_delays_catching_up_by_seconds` in `tests/simulator/test_sync.py`; `test_node_sees_how_much_of_a_peers_frame_has_arrived` in `tests/validator/test_peer_links.py`.
