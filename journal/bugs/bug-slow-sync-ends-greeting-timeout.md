# A slow sync at boot used up the greeting timeout

**Found by** the recovery tester, a model, in the fix of [a fork beside a successor](bug-backups-fork-beside-successor.md).

**How it showed.** Only in its regression test, where a blocked event loop ended the wait for greetings. That could let a quorum from backups fork, but no fork was seen.

**Cause.** The timeout also ran while a sync blocked the event loop, when no peer could connect.

**Fix.** The wait counts its polls instead of the elapsed time.

**Cost.** An overloaded validator waits longer than 2 s for a peer that is down.

**Test.** `test_blocked_event_loop_does_not_count_towards_the_greeting_timeout` in `tests/simulator/test_joint_recovery.py`.
