# A late correction fined a standby plant

**Found by:** the core tester, a model.

**Symptom:** Two of four validators paused for 9 s during the correction that first called a standby plant. The plant
followed every set-point, supplied 14 kWh, and paid 378 to 1,184 as `withdrawn_supply`.

**Cause:** Two errors gave it a row that it could not deliver, and a later correction took that back at a scarce price.
The projection assumed the corrected power from the meter's latest reading on, which added up to 60 s of supply (-86
instead of -56 kW). And a row assumes new set-points 3 s after the solve has opened, however late its result is final.
Fixing only the first left a fine of 1,939 after a pause of 14 s.

**Fix:** `project_site_deviations` lets each change begin when it was confirmed. `market/credit/late_supply.py` records
what a correction has sold until 4 s after the block that follows its confirmation, and that part counts as neither sold
nor withdrawn. Ignoring every revision of the expected mean was rejected, since a shell could then sell supply and
simply not deliver it.

**Cost:** One more array by site for each corrected interval. A shell may withdraw those few seconds of an offer without
the penalty. The plant still buys back the energy that it sold for the pause and did not supply: 32 for 6.5 kWh at the
cap, after a pause of 20 s. The projection knows only an interval's last four corrections.

**Test:** `tests/market/test_late_corrections.py`.

**Still open:** A slow correction still sells that energy, since the bids are signed before the solve's duration is
known. With solves of 200 rounds on saturated cores, a plant sold 39 kW and supplied 30 kW. Estimating the duration from
earlier solves was not tried, and would not cover a pause. In the test, the pause begins after the publishing block, so
the rows are the same with and without it, and no rule for the solve can prevent the sale. Only a bill could undo it, by
buying that energy back at its first price. That was not built. `test_delayed_correction_sells_only_deliverable_supply` is
expected to fail.
