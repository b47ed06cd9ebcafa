# Backups that were renamed into place forked the ledger

**Found by** the tester of the ledger's fixes, a model.

**How it showed.** Three of four running validators were backed up with `cp -a`, and later restored with `mv backup data`, without `touch last-run`. They voted at once, and a second payment batch 1 replaced a saved one, in 2 of 2 runs.

**Cause.** A copy was detected by a ctime that is over 1 s later than the marker's update. A running validator updates the marker every second, so nearly all its backups are within that tolerance, and renaming a directory changes no ctime within it.

**Fix.** A witness is installed only if its blocks could be allocated. Without those blocks, a directory is a copy if its marker was created after the update that it records, or its witness before. A wider rule [halted the ledger on btrfs](bug-btrfs-power-loss-counts-as-copy.md).

**Option that was dropped, on paper.** Recording the marker's inode number. Some network file systems renumber inodes at each mount, so a power loss would halt the ledger.

**Cost.** One more `stat` per second.

**What stays open.** Without `fallocate`, such a backup is missed if the file system has no birth times either, as on ramfs, or if the backup overwrote an earlier one in place. Its marker then has the times of an original. Backups by `cp`, `tar` and `rsync` were detected on ext4, ext2 and tmpfs. The documented `touch` covers all cases.

**Test.** `test_fresh_backup_that_is_renamed_into_place_is_detected` in `tests/deployment/test_copied_directory.py`, whose last case is expected to fail.
