# With a lost log, the start executed the whole history

**Found by** the storage tester, a model.

**How it showed.** The start took 0.6 s at 528 blocks and 11 to 14 s at 5,230, before any socket was open. The same tester suspected that a damaged block under the latest snapshot has the same effect, which was so.

**Cause.** A snapshot is usable only with its block. The blocks of both snapshots were in the log, and only the latest snapshot was tried.

**Fix.** The last snapshot of each segment is kept until a later one's block is sealed. The start takes the latest snapshot whose block is readable, or else an archived one. If the last blocks are lost, the store's height drops to the last one that is left, and the replay waits until a quorum shows that no peer is ahead. If it must still replay a long history, it saves a snapshot every 1,024 blocks, so that a start that times out has made progress.

**Options that were dropped.** The sealed snapshot alone bounded the start, but it still took 1.7 s at 5,229 blocks, for a replay up to the lost ones. Skipping that replay for good left all validators at their snapshot when all had lost their logs.

**Cost.** Up to two more snapshots on the disk.

**Test.** `tests/storage/test_damage.py`, `test_restart_without_the_log_has_a_recent_snapshot_at_any_height` and `test_previous_snapshot_is_used_if_the_block_of_the_latest_is_damaged`; `tests/simulator/test_backfill.py`, `test_start_without_the_log_executes_no_block_and_catches_up`, the one before it, and `test_long_replay_saves_its_progress`.
