# A rejected payment took effect when it was replayed

**Found by** the guards tester, a model.

**How it showed.** Two owners mistyped a batch's number, and then corrected it. A third replayed the rejected records, and 5,000 was credited as 10,000.

**Cause.** A rejected record left no trace, and each batch reset the signers' numbers. Approvals of proposals and meter records had the same fault.

**Fix.** The rule of [one verdict](../one-verdict.md). The migration uses up every number of an owner below the time of the upgrade, since the earlier rules kept no record of rejections.

**Cost.** See that entry.

**Test.** `tests/market/test_verdicts.py`: `test_rejected_payment_does_not_take_effect_once_its_number_is_next`, and the random test of all types.
