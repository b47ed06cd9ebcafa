# One lost disk briefly reported `loss_possible`

**Found by** a tester, a model, as a lead.

**How it showed.** Once the other validators had each rejoined at some time, one with an empty disk reported `loss_possible` until it had caught up. That invites its owner to accept a loss.

**Cause.** It compared its peers' voting floors with its own view, which begins at 1, so all seemed to be without votes.

**Fix.** A peer that is ahead is judged in its own view. No step of the joint recovery changes, since none is taken while a peer is ahead.

**Cost.** None.

**Test.** `test_one_lost_disk_is_no_possible_loss_after_the_others_have_rejoined` in `tests/simulator/test_joint_recovery.py`.
