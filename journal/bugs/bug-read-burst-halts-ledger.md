# One read on each connection of 36 members halted the ledger

**Found by** the tester of guards and access rules, a model.

**How it showed.** 864 connections each sent one read of an archived block to two validators. The open solve waited 45 to 55 s for a block, and failed.

**Cause.** The throttle charged a frame after serving it, and paused only its connection. Every other connection still had one frame served, and all of them before the node's next step.

**Fix.** A frame is admitted before it is served. Unless it is a message of bounded cost from a key within its allowance, the connection keeps it and stops reading, and it waits in a fair queue by key. That queue starts nothing while the clients' shared budget is in debt. A frame whose first two bytes do not show it to be cheap counts as a read, so another encoding gains nothing.

Pausing all connections of the key was rejected on paper: 108 keys would still have had 108 free reads of 60 ms each, and an agent's read would have paused its bids.

**Cost.** No allowance covers a read any more, so during a solve honest reads also share the tenth. Beside hostile readers, an honest one waits for about one of their reads and its pause.

**Test.** `test_one_costly_read_on_each_connection_of_many_keys_takes_a_tenth_of_a_solve` in `tests/validator/test_client_links.py`. With the tester's script, the solve waits at most 0.2 s for a block.
