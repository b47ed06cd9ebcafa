# `statement` rejected a first bill on a congested feeder

**Found by** the money tester, a model.

**How it showed.** It recomputed the deviation at 0.2 instead of 0.8.

**Cause.** Without a row it used the district's price.

**Fix.** It uses the bill's feeder price.

**Cost.** None.

**Test.** `tests/audit/test_statement_readings.py`: `test_site_that_joins_a_congested_feeder_has_its_price_without_a_row`.
