# Clients that saw both sides of a fork kept running

**Found by:** the operator tester, a model.

**Symptom:** After an accepted loss, a gateway listed solves 1, 2, 3, 4, 5, 3, 4, 5. If the loss undid a replacement, an agent and the gateway stayed on the lost branch.
A gateway that did notice ended with exit code 1, after which systemd restarts it.

**Cause:** Only headers of equal height were compared, and subscribers skipped those below their own. A header of an ended epoch counted as invalid data.
Task groups hid the `SafetyError`.

**Fix:** `Verifier.check_branch` compares every received header with the cached ones of its own and the adjacent heights, with its epoch's handover, and with the highest header's time.
It verifies a certificate only after a conflict, so replays stay cheap. An observer also checks each header's parent.

A conflict stops a client only if over `f` of its signers still hold their seats. Otherwise the leaked keys of replaced validators could stop every service.

An agent that was paused until the new branch had passed its height got no conflicting header, and bid on that branch. So a client that reconnects sends a `BranchCheck` with its height
before the disconnect, and each validator answers with its header of that height. Sending the verifier's current height failed on real processes, probably because the agent's reader had reached the new branch first.

**Limits:** A validator that has moved that block, or has yet to backfill it, gives no answer. A service that was stopped has no header to compare. One that has followed more than `f` lost replacements
may take the new branch for a forgery. So every service is restarted after a loss.

**Tests:** `tests/client/test_forks.py`, `tests/simulator/test_branch_checks.py` and `tests/health/test_fork_exit.py`.

**Cost:** A few comparisons per update, and one header per reconnection; not measured.
