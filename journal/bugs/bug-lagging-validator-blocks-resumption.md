# A validator that only lagged counted as a lost disk

**Found by** the tester of the ledger's core, a model, on real processes.

**How it showed.** Two of four disks were lost, and a third validator had been down for one solve. No block was lost, yet all reported `loss_possible` and waited for their owners.

**Cause.** A validator whose log ended below a witness's proof erased its voting floor once more than `f` peers had lost votes. That was meant for a rolled-back validator that had not signed the proof's certificate, which a lagging one looks exactly like.

**Fix.** The rule is gone: only a vote of its own that its log lacks makes a validator rejoin. It was not needed for safety. Such a validator does not vote before it holds the proved block. With more than `f` others out, the ledger resumes only
once all validators are connected and at one height, and a proved block that none holds still needs a recovery.

**Tried first.** Reporting `loss_possible` without erasing the floor, while no connected peer has the proved block. It also replaced `all_validators_needed` where two disks were lost and the holder was absent, which is the better advice there.

**Cost.** A rolled-back validator whose later votes nobody can show now passes for a lagging one. A rollback of a bare quorum may then resume without consent, at the highest block that anyone can prove.

**Test.** `test_lagging_validators_do_not_complete_a_quorum_of_lost_disks` in `tests/simulator/test_witnesses.py`.
