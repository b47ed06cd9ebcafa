# A quorum that started from backups forked beside a running validator

**Found by** the recovery tester, a model, in the fix of [lost votes](bug-lost-votes-halt.md).

**How it showed.** In 2 of 6 runs the three greeted each other, and voted, before the intact one had dialled again.

**Cause.** The greetings of a quorum sufficed for the first vote.

**Fix.** A starting process waits for all peers, for at most 2 s, which is over twice the longest pause between two dials. Waiting without a limit would halt the ledger whenever one validator is down.

**Cost.** While any validator is down, a restarted one votes and serves up to 2 s later.

**Test.** `test_first_vote_waits_for_a_peer_that_runs_but_has_not_dialled_yet` in `tests/simulator/test_joint_recovery.py`.
