# The second of two changes that reached their quorums in one solve was dropped silently

**Found by** the operator tester, a model.

**How it showed.** Two proposals of different parameters got their last approvals during one solve. Every command exited 0, and only the first applied.

**Cause.** An approval was validated against the applied changes alone, and changes applied in the order of their first approvals.

**Fix.** The approval that completes a quorum is also validated against the members as they will be after the changes that wait, and changes apply in the order of their quorums. That covers every pair of changes, not only parameters.

**Cost.** That approval copies the members' tables while another change waits.

**Test.** `test_every_change_whose_last_approval_is_accepted_applies` in `tests/membership/test_change_budget.py`.
