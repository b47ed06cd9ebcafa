# A suspect's collateral secured both its bills and the gap

**Found by** the meter tester, a model. Its study showed money held from 11% of the thieves that bid as they meter. The fix for [honest suspects](bug-honest-suspects-held.md) had introduced it.

**How it showed.** Within a day a thief's ordinary bills had used its deposit. It had nothing held, and its calls did not include the gap.

**Cause.** An unmatched suspect had only the gap beyond its base collateral held. But a call asks only for the debt beyond the deposit, so that collateral already covers the bills.

**Fix.** An unmatched suspect has nothing held only while its deposit, less all its debts, covers the hold. Otherwise it has the same hold as a matched one (`compute_suspect_hold`).

**Cost.** Honest suspects have money held as soon as their debts and the gap exceed their deposit.

**Limits.** A suspect's hold is at most its base collateral, so a larger gap needs a timely ruling.

**Test.** `tests/market/test_honest_members.py`, `test_thiefs_hold_and_free_deposit_cover_the_gap_whatever_its_meter_shows_later`.
