# The gateway showed uncapped prices after an upgrade

**Found by** the gateway tester, a model.

**How it showed.** After the upgrade from 0.2.0, 97 intervals showed a price of 20, and the bill used 4.

**Cause.** Headers of rules version 2 list no capped prices, which the gateway took for prices without a cap.

**Fix.** The first block after an upgrade lists the capped prices of all unsettled intervals, and the gateway reads them there. Until that block, it limits the prices to the highest cap.

**Cost.** Two more header reads for each schedule from before the upgrade.

**Test.** `tests/fixtures/test_migrated_prices.py`.
