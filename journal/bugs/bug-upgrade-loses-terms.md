# The upgrade from rules version 4 lost an invoice record's period and the past prices

**Found by:** By the bills tester, a model.

**Symptom:** A record from before the upgrade still counted after its signer had replaced it. A join backdated into a day that was final before the upgrade paid 7.20 instead of 36.00.

**Cause:** Rules 4 kept only a record's digest, and no prices of final days.

**Fix:** Any later record of its signer replaces a migrated one. At first the prices seemed lost, but the history of usual prices has the last seven of each time of day, and the migration now dates those.

**Still open:** That history has no scarce or unplanned interval, and no day before the last seven. A join that reaches those pays other days' usual prices for them, and needs an adjustment. No migration can recover them, since the state of rules 4 lacks them. Expected failure: `test_join_in_a_scarce_interval_from_before_the_upgrade_has_its_price`.

**Test:** `tests/market/test_utility_invoices.py`, and `tests/final_run/test_upgraded_prices.py`.

**Cost:** An owner who signs another period's invoice after the upgrade must sign a waiting one again.
