# A peer that reconnected halted the ledger

**Found by** the tester of guards and access rules, a model.

**How it showed.** One faulty validator of four opened 500 connections at a time, and sent one compressed frame of 109 bytes on each. No block was finalized for the 86 s that it continued.

**Cause.** The CPU throttle belonged to the key, but it paused only the connection whose frame it had just handled. Each new connection had one frame decoded for free. The same held for a connection that the honest validator dialed.

**Fix.** A new connection starts with its key's pause, in both directions, and its handshake and greeting are charged. A key that owes more than a second gets no new connection. A handshake costs time before its key is known, so a listener now gives all handshakes half of its time, shared fairly between the dialers' addresses (`network/work_queue.py`).

**Cost.** A validator accepts a burst of connections at half of its former rate.

**Tests.** `test_peer_cannot_escape_its_pause_by_reconnecting` in `tests/validator/test_peer_links.py`, and `test_many_handshakes_at_once_leave_the_event_loop_its_turns` in `tests/network/test_connections.py`. With the tester's script, the schedule now follows the roll within a second.
