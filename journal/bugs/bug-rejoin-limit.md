# A validator did not vote for minutes after its ninth lost disk

**Found by** a reading of the project's own records, and shown on real processes by the history tester, a model.

**Cause.** A rejoined validator votes from the next term, so its peers end the current one. To keep a liar from doing that at will, each could end 8 terms, and then one in 10 minutes.

**Fix.** A leader change costs time only during a solve, so the strict limit applies only there, and is 2 terms instead of 8. Between solves a validator may end one term in 10 s, after a burst of 4.
Voting again within the same term was considered. It seems safe, but a lost nullify vote and a new finalize vote would be evidence against an honest validator.

**Cost.** A liar can change the leader of an idle ledger every 10 s.

**Test.** `test_validator_votes_again_after_each_of_many_lost_disks`.
