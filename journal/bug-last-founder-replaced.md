# Replacing the last founder ended the district

**Found by** the operator tester, a model.

**How it showed.** Four validators were replaced in turn, and every command succeeded. After the last approval no command could connect, and neither could an agent after its restart. The validators stayed healthy, and no owner could submit anything to undo it.

**Cause.** A new client knows only the genesis' addresses and keys, and a validator without a seat admits no client. The manual stated that, but nothing checked it.

**Fix.** `member propose` and `member approve` refuse to replace the last founder that has a seat (`cli/proposals.py`).

**Option that was dropped.** Clients could start from stored proofs of the handovers. That would lift the limit, but every party would need a new file.

**Cost.** The last founder keeps its address and keys for good, even if they are stolen.

**Limits.** The ledger does not check it, so two replacements that get their last approvals at the same moment can still take the last two founders' seats.

**Test.** `test_last_founder_is_not_replaced` in `tests/deployment/test_live_successors.py`.
