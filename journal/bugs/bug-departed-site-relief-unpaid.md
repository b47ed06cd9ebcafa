# Others pay for the relief that a departed site causes

**Found by:** a corrections tester, a model.

**Symptom:** A departed site's meter was dead. When the grid's meter then read three times too much for 12 s, a correction ran a plant at 1,098 kW
for the rest of the interval. A feeder's check meter could do the same, and raised an honest neighbour's bill from 46 to 153.
A real step of 1,300 kW for 12 s cost the departed site 5, and the grid connection 300, since it exported the needless relief at a price of 1.

**Cause:** A site without readings may be anywhere within its connection, and must buy the flow that only it explains. A departed site's bounds are 0,
so it buys nothing: that flow, like its metered one, becomes a margin or [a shift](bug-untraded-flow-passes-limit.md). It stayed without readings for ever.

**Fix:** After its final bill, a site without readings counts as drawing nothing, as it does in the bills (`project_site_deviations`).

**Cost:** If such a site still draws without a meter, that is not corrected. The gap checks treat it as theft.

**In the day until its final bill,** the site's draw is real and billed. A false limit's meter and a real rise of that draw have the same readings, so one of the two must lose.

| Rule | A false limit's meter alone | The site's real draw |
| --- | --- | --- |
| Anywhere within its connection, as before | Causes relief up to that connection | Is corrected |
| 0 from its exit on | Causes none | Passes the limit, even if it has not changed |
| **At most its last metered power** | Causes none beyond what the site's own meter has signed | Is corrected, except for a rise |

The rise gains the site nothing that it could not have a day later.

**The money is closed** by two rules. `Correction.untraded_w` includes the part of a deviation that the site's range clips. And the grid connection's loss on exported relief is charged to
the sites whose projections were too high, whether they had bought them or not (`unused_relief.py`). The existing limit, a missed row's premium, did not work: the plant's price of 0.30 was no
unusual one, so the premium was 0 while the connection lost 42. The limit is now the price less the export tariff, and a negative tariff counts as 0, so no declaration can raise it beyond the price.

**Tests:** `tests/market/test_untraded_flows.py`: `test_grid_connection_does_not_pay_for_a_site_s_brief_step`, and
`test_departed_site_without_readings_confirms_no_false_flow` and the test after it.
