# Three disk faults cost more than they had to

**Found by** the storage tester, a model, by reading the code. All three were then reproduced with injected errors.

| Fault | What happened | Fix | Test |
| --- | --- | --- | --- |
| One unreadable page of a log file | The whole file read as empty. | The read is repeated page by page, and an unreadable page reads as zeros, which fail their checksums. | `tests/storage/test_file_disk.py` |
| `EBADMSG` or `EUCLEAN`, or a failing `stat` | The validator stopped after every start. | They count as damage, like `EIO` of a read. | The same |
| A fork seen on a full disk | `safety-stop` could not be written, so the validator exited 1 and was restarted. | It creates an empty file, and exits 3 in any case. | `test_validator_that_saw_a_fork_stays_stopped` |

**Cost.** None without a fault.
