# A backup by hard links after a power loss made a data directory count as a copy

**Found by** the tester of the fix for [renamed backups](bug-renamed-backup-forks.md), a model.

**How it showed.** Four validators on btrfs were backed up with `cp -al`, and lost their power some seconds later. Another such backup ran before they started. All four counted as copies, and the ledger halted with `loss_possible`.

**Cause.** btrfs replayed a later update of the linked marker, but not that of `last-run.d`, and the witness had lost its blocks. With different mtimes the marker's offset decided, which the second link had changed.

**Fix.** `last-run.d` also decides if the marker leads it by less than the offset of 60 s, and its own offset has not shrunk. A `touch` or `cp -R` leads by at least 60 s, and a restored marker lags.

**Cost.** None. The rule assumes that btrfs commits within 59 s; its default is 30 s.

**Test.** `test_hard_link_after_a_power_loss_that_kept_only_the_marker_is_no_copy` in `tests/deployment/test_copied_directory.py`.
