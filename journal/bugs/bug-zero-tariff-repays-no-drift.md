# No drift was repaid under a tariff of zero

**Found by** the tester of the solves, a model. It was a regression of [the default rescheduling cost](bug-drift-not-repaid.md).

**How it showed.** While the import price was 0, the grid's meter showed none of the repayment. While the district exported at 0.05, a shift lowered the price by 15% of an import price of 0.30, to 0.005.

**Cause.** The default cost was a share of the import price alone.

**Fix.** A tariff counts as at least 0.05 units of account, so a response that costs up to 0.03 is always bought. The 15% apply to the export price where the row in force exports.
The 60% for repaying excess draw stay with the import price, or an exporting district would repay less.

**Test.** `tests/market/test_shift_prices.py`.
