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
The final run [charges a shell](bug-phantom-supply-pays.md) whose meter shows no supply while it keeps bidding.

**An outage after the cut** was still free. The exemption only asked whether the meter had ever shown what the cut left, which was 10 kW of 400, and the plant had run before its outage.
A cut now excuses a site only while it also keeps bidding the cut row. One that withdraws that too pays what it would have paid without the cut, as does an honest plant that fails.

**A plant that is too small**, with 10 kW for a sale of 400 kW, could follow its cut row and had the entries of the honest one. So the cut now leaves that sale in force.
If a site has sold supply beyond its metered range for an interval without a surplus, a retry gives it `Request.min_power_w`, a lower limit in the failing intervals.
That limit first removes what the site has added, then what it has sold there, and then the margin. It applies to an added excess too, since each later solve finds the plant's minimum output added to its cut row.
In the other intervals the site may add no excess to its row: with a limit in the failing ones alone, one liar could move its excess and use up four retries.
Admission does not check the limit. A site that bids below it has added to its row, so the next retry cuts its whole range, and it pays for that withdrawal.

**Cost:** One byte in each request, and one more retry for a site that ignores the limit, so four liars that have sold an excess can do what took six. The last two retries still cut whole ranges, so that every solve ends. Liars that use up the first four in one solve can still provoke that.

**Test:** `tests/market/test_standby_plant.py`, `test_false_surplus_cuts_only_the_liar`, `test_provoked_surplus_saves_a_plant_that_is_too_small_nothing`,
`test_cut_excuses_no_part_of_a_later_outage` and
`test_imposed_cut_of_supply_is_marked_and_not_charged`.
