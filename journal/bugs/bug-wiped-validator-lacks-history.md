# Under continuous solves, a wiped validator never got its history back

**Found by** the [independent check](../independent-check.md), a model, with real processes.

**Symptom.** A wiped validator voted within seconds, but still lacked 178 blocks after 90 s. The simulation called it recovered, so wiping all four disks in turn destroyed the history. The promise had been weakened to count it as faulty until it was healthy.

**Cause.** The backfill ran only between solves, and the launcher looked only at the height and the vote.

**Fix.** During a solve the backfill takes a tenth of the time: after each page it pauses for nine times the page's duration, which suits a slow link as well as a slow processor. The launcher counts a validator as recovered only once no peer may hold a block that it lacks. The promise again holds from the validator's first vote, except for the history's retention.

**Test.** `tests/simulator/test_continuous_solves.py`: `test_wiped_validator_gets_its_history_in_a_small_share_of_the_time`.

**Cost.** One peer at a time serves pages during a solve.
