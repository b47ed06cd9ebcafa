# An agent sent each entry to its isolated relay first

**Found by** the history tester, a model.

**How it showed.** A backlog took one block and one timeout per reading, and hid a load step for over two minutes. It now takes 5 blocks, and the step is re-solved after 14 s.

**Cause.** A site changes relay only for a missed round, and missed none, since a standby acted for the relay.

**Fix.** A site's other entries avoid a validator that has let one time out, until the others have too. Its bids stay with the relay.

**Cost.** After a halt, those entries go through a standby.

**Test.** `tests/client/test_clients.py`: `test_sites_entries_avoid_a_relay_that_has_let_one_time_out`.
