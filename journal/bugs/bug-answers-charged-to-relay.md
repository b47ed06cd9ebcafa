# A leader dropped the bids of relays that had answered its request

**Found by** `test_leader_cannot_raise_its_timeout_by_padding_its_blocks`, during the fix of [reported spam](bug-padded-and-reported-batches.md).

**How it showed.** In the simulator, an honest leader fetched a faulty relay's costly batch. It then ignored the next batches of two other relays, and was replaced as late.

**Cause.** The leader asks every reporter, but only the first answer counted as requested. The others, and any that came after the next block, were charged to their senders' relay budgets.

**Fix.** A validator counts its requests by peer and digest, and charges no answer to one.

**Cost.** Up to 1,024 digests per peer.

**Test.** `test_answers_to_requests_do_not_use_up_a_relays_budget` in `tests/simulator/test_relay_attacks.py`.
