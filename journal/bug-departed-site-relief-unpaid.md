# Others pay for the relief that a departed site causes (partly open)

**Found by:** a corrections tester, a model.

**Symptom:** A departed site's meter was dead. When the grid's meter then read three times too much for 12 s, a correction ran a plant at 1,098 kW
for the rest of the interval. A feeder's check meter could do the same, and raised an honest neighbour's bill from 46 to 153.
A real step of 1,300 kW for 12 s cost the departed site 5, and the grid connection 300, since it exported the needless relief at a price of 1.

**Cause:** A site without readings may be anywhere within its connection, and must buy the flow that only it explains. A departed site's bounds are 0,
so it buys nothing: that flow, like its metered one, becomes a margin or [a shift](bug-untraded-flow-passes-limit.md). It stayed without readings for ever.

**Fix:** After its final bill, a site without readings counts as drawing nothing, as it does in the bills (`project_site_deviations`).

**Cost:** If such a site still draws without a meter, that is not corrected. The gap checks treat it as theft.

**Why the rest is open:** In the day until its final bill, the site's draw is real and billed. Ignoring it would let that site pass a limit by withholding its readings.
Charging it for the unused relief needs two new rules for the bills, which have not been tried: `Correction.untraded_w` would have to include the part of a deviation that the bounds clip,
and the grid connection's deficit would have to include an export above its tariff. The latter also leaves a member's brief step unrefunded if its relief exceeds the whole import.

**Tests:** `tests/market/test_untraded_flows.py`: `test_departed_site_without_readings_confirms_no_false_flow`, which is expected to fail before the final bill, and
`test_grid_connection_does_not_pay_for_a_departed_site_s_brief_step`, which is expected to fail.
