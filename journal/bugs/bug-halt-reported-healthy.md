# A halted ledger was reported as healthy

**Found by** the core tester, a model.

**How it showed.** Of four validators, one was down and one had an empty disk. After 70 s without a block the other two said "healthy", and the wiped one said to wait.

**Cause.** The health counted connected validators, including those that cannot vote.

**Fix.** It counts those that can vote. Without a quorum of them, each validator reports `no_quorum` with the names of the unreachable ones, and `halted` after 10 s.

**Cost.** None.

**Test.** `test_validators_report_a_halt_if_fewer_than_a_quorum_can_vote` in `tests/simulator/test_joint_recovery.py`.
