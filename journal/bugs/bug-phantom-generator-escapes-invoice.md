# A declared generator that did not exist escaped the invoice

**Found by:** The money tester, a model.

**Symptom:** The holder declared a generator, imported all 12,000 invoiced kWh, and kept 3,360.

**Cause:** Supply of the holder's own devices was not valued, and nothing checked the invoiced energy.

**Fix:** Invoiced energy beyond what the holder has declared for the district and for its own devices counts as import, at the mean income of those devices' supply. Exports are checked alike. A holder can still declare an own load that does not exist, since the ledger cannot tell that from a real one behind the same meter.

**Test:** `tests/final_run/test_utility_accounts.py`, `test_own_generator_keeps_its_income_only_as_far_as_the_invoice_lacks_its_energy`.

**Cost:** Six more columns for each uninvoiced interval, at most 0.6 MB. The check begins with the first invoice that lies wholly after the upgrade.
