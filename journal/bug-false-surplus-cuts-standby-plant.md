# A false surplus cut a standby plant, which then paid for the cut

**Found by:** the credit tester, a model.

**Symptom:** A liar bid a surplus for one interval. A standby plant lost 390 of the 400 kW that it had sold for other
hours, and paid 2,625 of `withdrawn_supply`. The schedule named no cut site.

**Cause:** A retry narrowed every site's supply. Settlement took each lower row for the site's choice, and only draw was
marked as cut.

**Fix:** A retry [narrows only the sites that cause the imbalance](bug-shortage-cuts-unrelated-need.md). A plant can still
be cut if its minimum output is part of the surplus. If it has added nothing to its row, that is no withdrawal. Supply at
its range is marked as cut, and more supply there pays no fee.

**Cost:** A shell can bid firm supply and have a partner provoke the cut, and so withdraw free of charge. Until its interval
it has the honest plant's entries. A charge by the meter would fall on an honest plant that fails after its cut.
The final run [charges a shell](bug-phantom-supply-pays.md) whose meter shows no supply while it keeps bidding. One that reports an outage after the cut is still not charged, so that case of
`test_phantom_supply_that_a_provoked_cut_removes_is_charged` is expected to fail. Ranges by interval would end that, but
change every request and the site's solver, and were not built.

**Test:** `tests/market/test_standby_plant.py`, `test_false_surplus_cuts_only_the_liar` and
`test_imposed_cut_of_supply_is_marked_and_not_charged`.
