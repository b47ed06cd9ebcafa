# A queue that had filled its disk was never delivered

**Found by** the tester of the operator's tools, a model, on real processes.

**How it showed.** A meter's queue filled its disk during an outage. Every restart then exited 1, and 36 of 36 readings stayed queued. An agent on a full disk reported no problem.

**Cause.** The queue's limit counted readings, not space. Each start rewrote `clock.json`, and any failed write ended the service before it had submitted anything.

**Fix.** The queue refuses readings while fewer than eight blocks or inodes would stay free, and reports `disk_space`. A full disk no longer fails the clock's file, and the proof files are allocated in advance, so delivery needs no space.
An agent cannot run without saving its state, so it delivers its queue for up to 20 s before it exits.

**Still open.** Readings that must be signed again, after a wrong clock or a second copy of the meter, need space for their new versions. So do a new handover's proof, and any write on a copy-on-write file system.

**Cost.** One `statvfs` per sample and status, and 16 KiB for the proofs.

**Tests.** `tests/deployment/test_full_disk.py`.

`test_queue_that_has_filled_its_disk_can_be_signed_again` is the expected failure for the first open case.
