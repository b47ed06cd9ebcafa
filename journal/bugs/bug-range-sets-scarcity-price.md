# A repaired boiler's range shed load at a scarcity price

**Found by:** the solves tester, a model.

**Symptom:** For two hours after an outage, a boiler could bid 404 of its 1,000 kW. Heat cost 4.00 instead of 0.07, and
load was shed.

**Cause:** Missed rows had removed the boiler's excess, and ranges were widened only after an infeasible solve.

**Fix:** A balanced solve is retried with the range quadrupled, up to three times, if a trusted site is at its range while
the price is unusual (over 1.5 times the usual one plus the adder). A site that has missed its rows only gets its range
doubled, and only at a scarcity price. Excluding sites with neither equipment nor credit was
[undone](bug-repaired-standby-plant-locked-out.md).

A solve that has used a quarter of its time cannot be retried safely, and its range shed load until the next solve: with rounds of 1 s, a works got 96 of 800 kW. Such a solve is now published and repeated at once with the wider range.
The repeat keeps every site's range. Without that, the new works could draw only 143 kW, since its range followed the shed row.

**Failed attempts:** Doubling at a scarcity price left a price of 0.8 instead of 0.07, and shed load where eight times the
range was too little. Widening at an unusual price for every site let an energy centre that delivered nothing sell 718 kW again
(`test_honest_site_that_misses_promises_obeys_its_cap`).

**Cost:** Up to three more attempts per solve while that lasts. A supplier with equipment may then sell 64 times its range without
credit, or eight times after missed rows; [withdrawing it](bug-phantom-supply-pays.md) is charged. A late solve's price is in force until its repeat is published.

**Test:** `tests/market/test_imposed_limits.py`, `test_range_does_not_shed_load` and `test_range_does_not_shed_load_after_a_solve_that_had_no_time_to_retry`.

**After missed rows.** A repaired boiler still set a price of 0.3 instead of 0.07, for one roll if its last full row was in force, and otherwise while its range grew by a quarter per interval. But its meter does show the repair.
So every solve now widens a range to the part of the current row that a reading of this interval projects (`market/repaired_ranges.py`). A site that is delivering 90% of a row of at least a tenth of its connection also gets its range doubled at
an unusual price. Such a site can so regain eight times its range before its misses have expired. The tests are `test_range_does_not_set_the_price_after_missed_rows` and `test_site_that_still_misses_its_rows_keeps_its_range`.

**A small row.** A plant that is repaired after its row was cut can show no more than that row, and a row under a tenth of the connection did not count. The first plan was to let its agent deliver twice its row for two minutes.
That injects power which nobody has ordered, and needs a meter that reports within those minutes. It turned out to be unnecessary: a cut row is the shown power plus a quarter plus 1% of the connection, so the margin already is that test.
A plant that is limited to what it has shown delivers under 80% of a cut row. One that delivers 90% is now treated like any trusted site in a release, which also removed the separate doubling for repaired sites.
To pass again, a weak plant must show an eighth more each time. The first test has five more cases, with repairs at minutes 55 to 100.

The plan of the next roll has the right price. Nothing replans before it, so a repair can go unused for one more interval.
