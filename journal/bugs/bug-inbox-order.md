# Inbox files with equal times were applied by size

**Found by:** the clients tester, a model.

**Symptom:** A script wrote an override and then its end. Both had one modification time, the shorter file went first, and
the freezer stayed off in 16 of 16 trials.

**Cause:** The sort key was (modification time, size, name). A prepared file that was moved in later also counted from its
old modification time. And a file was removed if its time was unchanged, so a replacement within one kernel tick was deleted
unread.

**Fix:** `Inbox` orders by change time, which a rename sets, then by name with numbers compared as
numbers. No file overtakes an earlier one that is not finished. A file is renamed before its removal, and is removed only if
inode, time and size are those that were read. The directory is synced afterwards.

**Rejected:** inotify would give the exact order within a tick, but sees nothing that another machine writes to a shared
directory.

**Cost:** One directory sync for each scan that takes files. Within one kernel tick only the names give the order.

**Test:** `tests/deployment/test_live_faults.py`: the three tests of equal times, of a prepared file and of a file that
replaces one in progress.
