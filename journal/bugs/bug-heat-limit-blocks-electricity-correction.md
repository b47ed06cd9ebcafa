# A heat limit out of reach disabled its feeder's electricity corrections

**Found by:** the core tester, a model.

**Symptom:** While a fixed heat load passed its limit by 20 kW, the cable carried 1,447 of 1,150 kW beside 600 kW of curtailable load.

**Cause:** A feeder was given up in both markets, which then failed together again.

**Fix:** A limit is given up only in the market that has failed.

**Cost:** None known.

**Test:** `tests/market/test_correction_retries.py`, `test_heat_limit_out_of_reach_does_not_block_the_feeder_s_electricity_correction`.
