# A replaced validator that started from a backup hid its running successor

**Found by** a developer, a model, by reading the fix of [a fork beside a successor](bug-backups-fork-beside-successor.md).

**How it showed.** All four founders started from backups that predated the replacement of one. In 2 of 2 runs they forked beside its successor, and a confirmed payment was lost.

**Cause.** The wait for greetings ended once every seat had greeted, before the successor's next handover proof.

**Fix.** The wait ends early only if a quorum of peers also reports that it votes already. Then waiting could prevent no block.

**Cost.** One field in the status message. When so many validators start together that no quorum votes, as at the founding, they vote and serve 2 s later.

**Test.** `test_starting_quorum_waits_for_successors_although_every_seat_has_greeted` in `tests/simulator/test_joint_recovery.py`.
