# A false tariff that was corrected before delivery escaped the invoice

**Found by:** The money tester, a model.

**Symptom:** The holder declared 0.50 while members bought, and then the true 0.20. It earned 5,850 against an invoice of 2,400, and returned nothing.

**Cause:** An interval's income was its energy at the last tariff and price.

**Fix:** The income includes what the holder's trades and its `rent` line differ from those last terms. A holder that has sold below its cost gets no refund, or a false low tariff would make all members pay for one that draws much.

**Test:** `tests/final_run/test_utility_accounts.py`, `test_trades_at_earlier_prices_count_as_they_were_paid`.

**Cost:** Intervals that were final before the upgrade keep their earlier valuation.
