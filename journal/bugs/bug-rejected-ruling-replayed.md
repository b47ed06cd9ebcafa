# Rejected rulings and a rejected dispute counted for a later case

**Found by** the guards tester, a model, as a lead that another one confirmed.

**How it showed.** Entries for a case that was not open yet were replayed once it was. One real ruling closed it, and the site's real dispute was refused.

**Cause.** Sequence numbers were kept with the case, so nothing recorded an entry for an unknown one.

**Fix.** The rule of [one verdict](../one-verdict.md). A dispute has a sequence number now, so that its owner can file the same statement again.

**Cost.** See that entry.

**Test.** `tests/market/test_verdicts.py`: `test_rejected_ruling_and_dispute_do_not_count_for_a_later_case`.
