# An advance of 2^31 Wh was taken for a rollback

**Found by** the money tester, a model.

**How it showed.** A gateway was off for 11 hours at 200 MW. Its meter was then flagged and suspended.

**Cause.** Below 2^32, every change of half that range counted as a fall, whatever time had passed.

**Fix.** A change that the rating delivers in the elapsed time is an advance. The rating alone would turn any fall after a long outage into a wrap of gigawatt-hours, so such a wrap also needs at most twice the meter's last power.

**Cost.** A 32-bit register that wraps more than once between two readings still loses the whole turns, which no reading shows.

**Test.** `tests/market/test_honest_meters.py`, `test_outage_of_a_large_meter_loses_no_energy` and the one after it.
