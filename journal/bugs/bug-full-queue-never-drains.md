# A queue that had filled its disk was never delivered

**Found by** the tester of the operator's tools, a model, on real processes.

**How it showed.** A meter's queue filled its disk during an outage. Every restart then exited 1, and 36 of 36 readings stayed queued. An agent on a full disk reported no problem.

**Cause.** The queue's limit counted readings, not space. Each start rewrote `clock.json`, and any failed write ended the service before it had submitted anything.

**Fix.** The queue refuses readings while fewer than eight blocks or inodes would stay free, and reports `disk_space`. A full disk no longer fails the clock's file, and the proof files are allocated in advance, so delivery needs no space.
An agent cannot run without saving its state, so it delivers its queue for up to 20 s before it exits.

**Second fix.** Readings that must be signed again, after a wrong clock or a second copy of the meter, needed space for all their new versions, and a handover's proof for its file. Each old reading is now removed as soon as its new version is durable.
The space for one write at a time is allocated as `reserve.*`, since another program can take blocks that are only left free. One staged file of all new versions was rejected: its reserve would grow with the queue.

**Third fix.** That reserve was freed before the write, so a program that keeps writing took it. The money tester, a model, wrote every 10 ms: the service exited at each start, and delivered none of 51 readings in 100 s.
A write that finds the disk full now overwrites a reserve file and renames it (`config/disk_reserve.py`). The superseded file takes its place in the reserve, so any number of readings, tips and clock histories need no free block.

**Fourth fix.** On ext4 a new name can need a directory block, so the money tester's queue of 397 readings was still not signed again. If the rename fails, the other reserve files now release one block for each further attempt.
On a full ext4 image with a writer every 10 ms, queues of 400 and 1,500 readings failed before, and passed with 2 and 7 released blocks.

**Limit.** A full copy-on-write file system can refuse even a removal. A directory can grow by at most 21 blocks, less any that another program takes before the rename. The first handover, and each that needs a further block, uses up one of the four files until 256 KiB are free. A directory of an earlier release gets its reserve at the first start with 256 KiB free.

**Cost.** One `statvfs` per sample and status, 16 KiB for the proofs, and 128 KiB for the reserve.

**Tests.** `tests/deployment/test_full_disk.py`.
