# Notarizations outlived the commit of their blocks

**Found by** the simulator's memory checker, in seed 6 of `test_seeds_with_handovers`.

**How it showed.** A validator held 69 superseded notarizations, with a limit of 42. One validator was cut off and another hid its votes, so for a second each term ended after one block, and none was finalized. One finalization then committed them all.

**Cause.** Only the start of the next full step removed the notarizations of committed blocks. The container and its removal are older than the failure: the seed passed before, and a change of the timing led it into that sequence.

**Fix.** A commit discards the superseded notarizations up to its view. The checker's limit is unchanged.

**Cost.** Not measured; one pass over a dictionary for each commit, which usually has one entry.

**Test.** `test_notarizations_are_discarded_in_the_step_that_commits_their_blocks` in `tests/simulator/test_memory.py`.
