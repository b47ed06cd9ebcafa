# Meters that count whole kWh start corrections below a limit (open)

**Found by:** the clients tester, a model.

**Symptom:** A site drew a constant 1,500 kW under a limit of 1,600 kW. Its meter and the grid's counted whole kWh, as their
`resolution_wh` said. In each of three intervals a correction cut the load, by 135 kWh in all, and the site paid 309
instead of 225. With an exact meter at the site
there was none, since the sites' meters must confirm a flow.

**Cause:** A limit's flow is projected from its meter's last two readings, and `project_limit_meters` allows for only 2 Wh of
rounding. Over the 4 s after a boundary, 1 kWh is 900 kW. The sites' drift is projected in the same way.

**Attempt:** The allowance was the inferred resolution, `compute_rounding_wh`. For 985 kW under a limit of 1,000 kW, and 31 minutes:

| Load | Corrections, before and after | Second interval's import in kW, before and after |
| --- | --- | --- |
| Constant | 3, 0 | 968, 984 |
| A step of 60 kW | 7, 1 | 976, 992 |
| A step of 500 kW | 13, 2 | 996, 1,008 |

So it ends the needless relief, but a real step can pass the limit by about twice the resolution. It is not adopted yet. The constant load still had 27 solves,
against 6 with a resolution of 100 Wh.

**Test:** `tests/market/test_coarse_meters.py`, `test_constant_load_below_a_limit_is_not_corrected`, is expected to fail.
