# A recovery discarded restored segments

**Found by** the tester of the operator's tools, a model, on real processes.

**How it showed.** After all disks were lost, `restore-segments` reported heights 1 to 1,024 as restored. The validators still offered height 0, and the recovery discarded those blocks and a payment.

**Cause.** The store adopted only segments below its tip. The command copied higher ones too, and first, with no neighbour to check them against, so a discarded branch could also enter the archive.

**Fix.** At a start and after a restore, the store raises its height over the intact archived blocks that continue its chain, up to the last one with a certificate, since peers can fetch no further. The chain then replays them as after a lost log.
The command copies segments above the tip upwards, each checked against the one before, and refuses one that nothing links to the tip. A lower segment without a neighbour must not be of an epoch that has ended below it.

**Cost.** The validator reads each adopted segment once on its own thread. Without a snapshot, it replays the restored blocks from the genesis before it answers again.

**Tests.** `test_restored_blocks_above_the_tip_are_held` and the four after it in `tests/storage/test_offload.py`, and `test_recovery_keeps_the_segments_that_a_running_validator_has_restored` in `tests/simulator/test_witnesses.py`.
