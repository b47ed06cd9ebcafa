# The holder's peak is underpaid if the members' meters read low

**Found by** the author of the fix for [false peaks](bug-glitch-billed-as-peak.md), a model. It is that fix's cost.

**How it shows.** The check meters and the sites without a feeder together read over about 4% low in the peak's interval. The holder is paid only for their sum, and a ruling does not correct that.

**Cause.** An import counts only as far as the other meters confirm it.

**What readings cannot decide.** Low members' meters have the same readings as a high grid meter, so any rule on readings bills one of the two wrongly. Believing the grid's meter was the earlier rule. It was worse: a glitch at any time of the month, or the holder's own lie, charged every member. A ruling could decide it, but does not state a true import. Paying the refuted imports once a ruling names a thief would let the holder lie while any such case is open.

**Closed** by the [utility's invoice](../utility-invoice.md), which pays the rest.

**Test.** `test_invoice_pays_a_peak_that_low_meters_refute` in `tests/market/test_peak_charges.py`.

A [silent check meter](bug-glitch-billed-as-peak.md) counts with its feeder's sites, so their meters can then refute a true peak too.
