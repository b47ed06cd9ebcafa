# One peer's claim raised a laggard's frame limit to 4 GiB

**Found** as a lead from reading the code, by a model, and reproduced in the simulator.

**How it showed.** After a partition, a dishonest peer reconnected first, with a true proof and a false snapshot size. The laggard then accepted a frame of 4 GiB.

**Cause.** If a proof is ahead, but at most `f` peers are, those count as the survivors of a loss, and their highest claim holds. The old statuses of unreachable peers made a partition look like that.

**Fix.** The highest claim holds only if more peers know a later proof and lack its block than laggards and dishonest peers together can be. An old status knows no such proof.

**Failed attempts.** Counting the reachable peers instead refused honest snapshots while links were being reset, also when a response kept the limit of its request.

**Limit.** After a real loss, a dishonest survivor cannot be told from an honest one with a large state.

**Cost.** None.

**Test.** `test_false_claim_with_a_proof_raises_no_response_limit_after_a_partition` in `tests/simulator/test_continuous_solves.py`.
