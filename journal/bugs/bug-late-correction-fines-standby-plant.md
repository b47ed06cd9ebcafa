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

**What remained:** A slow correction still sold that energy, since the bids are signed before the solve's duration is
known. With solves of 200 rounds on saturated cores, a plant sold 39 kW and supplied 30 kW. Estimating the duration from
earlier solves was not tried, and would not cover a pause.

**Closed** by `settlement/late_corrections.py`, which trades the part before the result back at the correction's own
prices, and replaces `late_supply.py`. After a pause of 20 s the plant's billed row is within 1 kW of its meter.

- The result's time is that of the block after the confirmation. On an idle ledger that block came with the next
  reading, which was harmless for an excuse but would have cancelled delivered energy. It is now due at once.
- The former 4 s for the response are not added. They would have changed the bills of every correction in time.
- Changing the row at once would have counted the missing energy twice in the projection, whose offsets assume the
  published row. So the cancellation waits for the interval's next trade or bill.
