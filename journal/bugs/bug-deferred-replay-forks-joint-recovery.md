# The joint recovery forked below blocks that a peer still held

**Found by** the recovery tester, a model, in the fix of [lost votes](bug-lost-votes-halt.md).

**How it showed.** Three validators with `accept-loss` resumed at height 701, although the fourth held 1,024 blocks. They then stopped at the fork.

**Cause.** A validator that has lost its logs defers the execution of its archive, and reported only the executed height.

**Fix.** Its status says so, and the others wait.

**Cost.** One field in the status message.

**Test.** `test_peer_that_has_yet_to_execute_its_blocks_is_waited_for` in `tests/simulator/test_joint_recovery.py`.
