# Backups that were renamed into place forked the ledger

**Found by** the tester of the ledger's fixes, a model.

**How it showed.** Three of four running validators were backed up with `cp -a`, and later restored with `mv backup data`, without `touch last-run`. They voted at once, and a second payment batch 1 replaced a saved one, in 2 of 2 runs.

**Cause.** A copy was detected by a ctime that is over 1 s later than the marker's update. A running validator updates the marker every second, so nearly all its backups are within that tolerance, and renaming a directory changes no ctime within it.

**Fix.** A witness is installed only if its blocks could be allocated. Without those blocks, a directory is a copy if its marker was created after the update that it records, or its witness before. A wider rule [halted the ledger on btrfs](bug-btrfs-power-loss-counts-as-copy.md).

That missed two cases. Without `fallocate`, a backup that had overwritten an earlier one had the times of an original, as had any backup without birth times. And on every file system a backup by `cp -al` shared the marker, which the validator kept current.
So the empty directory `last-run.static` is created once and never updated. Its mtime equals its ctime, and a copy that preserves the mtime has a later ctime. A copy that does not has the wrong offset in `last-run.d`, which now suffices too.
Each rule reads one inode, so a power loss cannot trigger it. A valid witness still overrides both, as after `chmod -R`.

**Option that was dropped, on paper.** Recording the marker's inode number. Some network file systems renumber inodes at each mount, so a power loss would halt the ledger.

**Cost.** Five more `stat` calls per second. Without a witness, a mode change of the directories alone now counts as a copy too.

**What stays open.**

- A backup within the same tick of the file system's clock as the creation of `last-run.static` has its times, so no time can show it. That tick is at most the first second of the first start, or of the one after a restore or a mode change.
- A backup by hard links is missed if the validator crashed before its next update, within a second. It shares the log's segments, so it lacks votes only if a new one began in that second.
  A prototype let a birth time of `last-run.static` after its mtime override the witness. It detected `cp -al`, but not `cp -Rl`, and was not kept: it also makes a complete copy by hard links of a stopped validator lose its votes.
- Without a witness, as on ext3 or after a power loss on btrfs, `chmod -R`, `chown -R` or `tar --atime-preserve` on a stopped validator counts as a copy. It changes the same times as a restore over the existing files.
  With `tar`, real validators showed that in 3 of 3 such starts. If a quorum does it at once, the ledger halts with `loss_possible`.

**Tests.** `test_fresh_backup_that_is_renamed_into_place_is_detected` and `test_backup_that_is_swapped_in_after_later_updates_is_detected` in `tests/deployment/test_copied_directory.py`. One test there for each open case is expected to fail.

**Closed in 0.4.0.** [Witnesses](../witnesses.md) do not depend on how a copy was made, so the inode times and their tests are gone. `tests/deployment/test_restore_marker.py` shows that `chmod -R` and `tar` change nothing.
