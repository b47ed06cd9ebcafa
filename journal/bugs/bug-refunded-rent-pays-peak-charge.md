# Refunded rent still paid for a peak charge

**Found by** the tester of the fixes of bills, a model.

**Symptom.** The grid's readings were late, and the district had approved no rate. The holder received more as `peak_charge` than it had paid as rent: 487.458 for 487.431 on real processes, and 553 for 473 with random loads. With other loads it received 402 instead of 473.

**Cause.** An estimated interval's rent paid for the charge at once. When late readings refunded a part of that rent, the payment stayed, and only later rent of the same month made up for it.

**Fix.** The ledger keeps each month's whole charge and rent. A bill has the change in what the rents cover, so its `peak_charge` line can take a payment back.

**Tests.** `tests/market/test_early_rent.py`: `test_refunded_rent_pays_for_no_peak` and the test after it.
