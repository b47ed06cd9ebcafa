# Validators that had lost their disks never learned of a successor

**Found by** the recovery tester, a model, in the fix of [lost votes](bug-lost-votes-halt.md).

**How it showed.** Two wiped founders and one that had missed the handover refused the successor for ever.

**Cause.** They counted each other as a quorum, and so neither accepted handovers nor asked for them.

**Fix.** Only validators that have their votes count.

**Cost.** None.

**Test.** `test_validators_without_votes_are_no_quorum_that_knows_the_handovers` in `tests/simulator/test_joint_recovery.py`.
