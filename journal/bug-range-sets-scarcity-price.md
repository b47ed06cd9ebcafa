# A repaired boiler's range shed load at a scarcity price

**Found by:** the solves tester, a model.

**Symptom:** For two hours after an outage, a boiler could bid 404 of its 1,000 kW. Heat cost 4.00 instead of 0.07, and
load was shed.

**Cause:** Missed rows had removed the boiler's excess, and ranges were widened only after an infeasible solve.

**Fix:** A balanced solve is retried with the range quadrupled, up to three times, if a trusted site is at its range while
the price is unusual (over 1.5 times the usual one plus the adder). A site that has missed its rows only gets its range
doubled, and only at a scarcity price. Excluding sites with neither equipment nor credit was
[undone](bug-repaired-standby-plant-locked-out.md).

**Failed attempts:** Doubling at a scarcity price left a price of 0.8 instead of 0.07, and shed load where eight times the
range was too little. Widening at an unusual price for every site let an energy centre that delivered nothing sell 718 kW again
(`test_honest_site_that_misses_promises_obeys_its_cap`).

**Cost:** Up to three more attempts per solve while that lasts. A supplier with equipment may then sell 64 times its range without
credit, or eight times after missed rows; [withdrawing it](bug-phantom-supply-pays.md) is charged. After missed rows a range can still
set a price below the scarcity price, and any range can once the solve has used a quarter of its time.

**Test:** `tests/market/test_imposed_limits.py`, `test_range_does_not_shed_load`.

What remains is shown by `test_range_does_not_set_the_price_after_missed_rows`, which is expected to fail.
