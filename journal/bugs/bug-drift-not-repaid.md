# Drift was imported instead of repaid, and an honest meter's was written off

**Found by** the reader of the project's history, a model. The main job's test had been given a rescheduling cost of 2.0 to pass.

**How it showed.** In a generated district of 20 sites, the grid's meter showed -2 of the first 20 kWh that the account called repaid. Of
16 MWh that one honest site drew beyond its rows, 12.8 MWh were written off.

**Cause.** The grid connection took a shift for 0.03 per kWh, in any currency, and the cheapest response cost 0.04. The cap per
meter, which is meant for lies, applied to every meter.

**Fix.** The default cost follows the import price: 60% of it for importing more while excess draw is repaid, and 15% otherwise. That district then repays 79 of 80 kWh, and
83 of 80 kWh after a step down. When an interval is settled, drift beyond a meter's cap is carried as far as both its check meter and the grid's meter confirm it.

**Failed.** 75% in both directions. An attacker that drew less than its row then lowered the price to a quarter of the tariff. Honest sellers seemed to
have gained by that, and were charged for its default: a coalition gained 121, and three tests of attacks failed. With 20% one still did, so the lower side stays at what 0.03 was of a usual tariff.

With 60% under a shift of either sign, a price that had been high stayed at that bound for no reason.

**A side effect.** Larger shifts enlarged a loss of the grid connection: in a shortage it bought a positive shift back at the scarce price, and that negative rent
is not refunded. An interval whose price is at its cap now gets no further positive shift. Nor does [a congested one](bug-shift-costs-congested-grid.md).
Where a shift lowered the price, the connection's sales at its tariff also counted as a gain, for which a default charged it. They no longer do.

**Cost.** Where no site can respond, a shifted interval's price is up to 60% above the tariff, and the grid still takes the shift. A response that costs
more is not bought. Drift beyond the cap is repaid from the roll after its settlement, and stays written off if its readings miss that.

**Test.** `tests/market/test_missed_limits.py`, the tests of drift, and `test_load_step_triggers_a_solve_and_the_meters_show_repayment` at the default cost.
