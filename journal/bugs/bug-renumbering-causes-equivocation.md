# Two gateways renumbered to the same number, and their honest meter was suspended

**Found by** the entries tester, a model.

**How it showed.** After a third chain's reading, the ledger told both gateways the same `next_sequence`. It then flagged `meter_equivocation`.

**Cause.** Each added the same constant to that number.

**Fix.** Each also adds a random offset below 2^32, so two that are told the same number collide about once in 10^9 times per queued reading.

**Cost.** A chain that starts from the clock may be below a renumbered one for weeks. It renumbers itself too, but a signer that gets no receipts needs one `meter sign --submit`.

**Test.** `tests/meter/test_service.py`: `test_copies_that_are_told_the_same_next_sequence_do_not_equivocate`.
