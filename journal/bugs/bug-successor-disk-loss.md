# A successor could not restart from the documented backup

**Found by** the operator tester, a model.

**How it showed.** `run` advised `init --owner-key`, which advised `run`.

**Cause.** The successor's seat was in a roster file that the manual did not mention, and `init` refused before it would write that file.

**Fix.** The marker, which is in the backup, holds the roster. For a marker of an earlier release, `init --owner-key` can be repeated, and then writes only the marker. The roster file is still read if the marker is empty.

**Cost.** None.

**Test.** `tests/deployment/test_live_successors.py`.
