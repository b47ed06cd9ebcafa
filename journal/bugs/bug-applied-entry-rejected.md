# An entry that had taken effect was reported as rejected after a resend

**Found by** the history tester, a model.

**How it showed.** `member exchange-meter` exited 1 although its own record had exchanged the meter.

**Cause.** Completing a change removed its approvals, and with them the knowledge of duplicates.

**Fix.** The rule of [one verdict](../one-verdict.md): the copy is a `duplicate` that names the first block, and commands report as of that block.

**Cost.** See that entry.

**Test.** `tests/market/test_verdicts.py`: `test_copy_of_a_record_that_completed_its_change_is_saved_at_its_first_height`; `tests/client/test_commands.py`.
