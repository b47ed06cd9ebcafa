# Unread answers filled a validator's memory

**Found by** the tester of guards and access rules, a model.

**How it showed.** Two sites sent reads on their 48 connections, and never took the answers. A validator grew from 126 to 682 MiB.

**Cause.** Only each connection had a limit, of 16 MiB. A paused connection also kept up to 256 kB of received frames, with no total either.

**Fix.** The unsent and the undelivered bytes of all client connections count against one limit of 48 MiB and two full blocks (`network/buffer_limit.py`). Beyond it, the connections with the oldest backlog are closed. Closing the largest was rejected: that is an honest auditor once enough keys hold a little each. The peers' connections had no total either, and now share one of three times the largest frame.

**Cost.** Under such an attack, a client on a slow link can lose its connection in the middle of a large answer.

**Test.** `test_unread_answers_have_a_total_bound_and_a_prompt_reader_stays_connected` in `tests/validator/test_client_links.py`. With the tester's script, the validator peaks at 187 MiB.
