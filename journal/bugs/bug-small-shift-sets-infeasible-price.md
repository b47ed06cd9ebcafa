# A small shift, or a residual beside a held site, set the maximum price

**Found by:** the solves tester, a model.

**Symptom:** With the grid's agent silent, a shift of 5 kW was published at 256 per kWh, and the next deviation was
billed at the cap. The regression test showed more: with no shift at all, the last solve's residual of 40 W gave -256
for the whole day.

**Cause:** The exchange moves a price for as long as any imbalance remains. With the marginal site held, nobody removes
a few watts, and the result is within the tolerance, so it is published.

**Fix:** When the search ends with such a price while a site is held, `price_reset.py` returns it to its first value,
and leaves the first round's imbalance if that is within 7/8 of the tolerance. A larger shift that takes a price beyond
the price cap is dropped in those intervals by a retry (`find_harmful_shifts`).

**Rejected or failed:** Dropping the shift alone left the price at -256. Keeping the old price wherever no row moved
would hide a real jump of the tariff.

**Cost:** A few more rounds in such solves. Drift that only curtailment above the price cap could repay is carried or
written off.

**A larger change:** A rise of 50 kW still shed a load that costs 20 per kWh. The grid connection's
[offer](bug-silent-grid-beside-shiftable-load.md) now supplies it at the tariff. A silent plant stays held, since it would
not follow another row.

**Test:** `tests/market/test_imposed_limits.py`, `test_shift_that_would_set_a_price_beyond_the_cap_is_dropped` and
`test_held_grid_connection_does_not_turn_a_residual_into_a_scarcity_price`.
