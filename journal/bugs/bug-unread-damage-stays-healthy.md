# A validator with a damaged sealed block stayed healthy

**Found by** a tester, a model, as a lead.

**How it showed.** A flipped bit in an archive segment was noticed only when somebody read that block. Until then the validator counted as a copy of it, while other copies could be replaced.

**Cause.** Checksums were checked only on a read.

**Fix.** `storage/scrubber.py` checks the segments in turn between solves. Damaged heights become gaps, so the validator is not healthy until it has fetched them again.

**Cost.** About 1% of the time of a thread and of the disk. Health does not wait for a pass, which takes a hundred times as long as reading the archive.

**Tests.** `tests/storage/test_scrubber.py`.
