# One reading of a standby gateway locked the first gateway out

**Found by** the clients tester, a model.

**How it showed.** None of the first copy's later readings was saved, also after a restart.

**Cause.** A new chain is numbered from the clock in ms and then counts by 1, so an older one never catches up.

**Fix.** A replay's rejection names the ledger's next number. If the chain has not reached it, the service signs its whole queue again, a million numbers further on, so that two copies never sign one number. `meter sign --submit` does the same. Accepting any reading with a later time was considered and dropped: a relay could then release readings that a wrong clock had signed, and get an honest meter suspended.

**Cost.** Renumbering blocks the service for one synced file per queued reading. `meter sign` without `--submit` gets no receipts, so the forwarding agent's status names the remedy.

**Test.** `tests/meter/test_service.py`: `test_backlog_of_a_chain_that_a_second_copy_has_overtaken_is_saved`.
