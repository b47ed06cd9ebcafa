# A refused file overwrote a link's target, or ended the agent

**Found by:** a tester of the sites' fixes, a model.

**Symptom:** With the inbox on another file system, a refused file overwrote the target of a link that was refused
before it. A second link ended the agent at every start. By the code, so did an unreadable file.

**Cause:** [Across file systems](bug-inbox-on-another-file-system.md) the move is a copy, which opens the existing
destination and can fail.

**Fix:** The destination is removed first. A file that cannot be copied is deleted.

**Cost:** Of such a file, only the reason for its refusal remains.

**Test:** `tests/site/test_inbox_mount.py`.
