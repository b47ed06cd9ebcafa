# Meters that count whole kWh start corrections below a limit

**Found by:** the clients tester, a model.

**Symptom:** A site drew a constant 1,500 kW under a limit of 1,600 kW. Its meter and the grid's counted whole kWh. In
each of three intervals a correction cut the load, by 135 kWh in all, and the site paid 309 instead of 225. In one
process, a constant load had 44 solves in 31 minutes, against 4 with exact meters.

**Cause:** A limit's flow and a site's drift were projected from the meter's last two readings. Over the 4 s after a
boundary, 1 kWh is 900 kW.

**First fix:** A meter with a rounding of 100 Wh or more is taken to have an expected power while its rounding explains the
difference. For a site that is its mean deviation in the interval, less one unit, and for a limit
the sum of the sites' powers. The constant load then has 4 solves and no correction. Two attempts failed. Adding the
rounding to the limit let steps of 30, 200 and 500 kW end at 1,012, 1,008 and 1,044 kW of 1,000. A threshold of 10 Wh
changed nothing for such meters, and took fine ones for coarse after their first span.

**Cost:** A step that a short span cannot prove is seen with the next reading, up to a minute later. A step of 500 kW at
985 kW, against a battery of 500 kW, ends at 1,024 kW of 1,000. Before, the needless relief had left it at 996 kW.

The tester of the bills' fixes, a model, found a second cost. The sites' powers cap a limit's confirmed flow, and a mean
deviation is below the power after a step. If the sites count in 10 kWh and the feeder's meter is exact, a step of 600 kW
at 700 kW ends at 1,027 kW of 1,000. Before the fix it kept the limit. With 1 kWh it still does. Adding the sites' rounding
to the cap was not built: a site could feign a coarse register, and so confirm a flow that a limit's meter invents.

**Fix:** [Error bounds](../error-bounds.md) have replaced that rule. The resolution is on the approved card, so a site cannot feign it, and it widens the sites' cap.

**Tests:** `tests/market/test_coarse_meters.py` and `tests/market/test_error_bounds.py`.
