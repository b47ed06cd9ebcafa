# Three faults of the audit on live or partly moved data

**Found by** the storage tester, a model, as leads. It saw the first two once each, and read the third in the code.

**How they showed.** Without a reference, the last line was "Later blocks may exist" and not `OK`. After a move, `--from-height` said `DAMAGED` at height 1. And a log segment that is overwritten during one read can look damaged.

**Causes.** The note was printed after the summary. Without a snapshot below `--from-height`, the audit began at the genesis. The reader tried again only if the list of files had changed.

**Fixes.** The note comes first. An audit that would begin in moved blocks is refused, with the lowest `--from-height` that works. Damage in the log counts only if a second read finds it at the same position.

**Cost.** A damaged log is read twice.

**Tests.** `tests/audit/test_audit.py`, `test_audit_continues_above_moved_segments` and the test of "Later blocks may exist"; `tests/storage/test_damage.py`, `test_read_that_a_live_validator_overtakes_is_not_damage`.
