# A damaged only copy of a block kept the ledger halted without a remedy

**Found by** the recovery tester, a model, in the fix of [lost votes](bug-lost-votes-halt.md).

**How it showed.** With `accept-loss` everywhere, nothing followed, and every status said to wait.

**Cause.** The holder's later certificates kept its view ahead of the others', which could not follow without the block.

**Fix.** It reports `block_lost`, whose remedy is a start with an empty data directory. Discarding its later blocks automatically was rejected, since they hold saved entries that its owner may want to keep.

**Cost.** None.

**Test.** `test_validator_with_the_only_and_damaged_copy_of_a_block_says_so` in `tests/simulator/test_joint_recovery.py`.
