# An invoice paid the grid connection's later holder

**Found by:** The tester of the operator's tools, a model.

**Symptom:** After `replace-grid`, the invoice for an earlier month paid the successor, and the former holder kept its advance: 2,000 instead of 1,000.

**Cause:** The command defaulted to the current holder, and the ledger settled each holder's intervals separately.

**Fix:** An invoice settles its period for all holders, and its site must have held the connection in that period. The command takes the period's holder, and asks for `--site` if there were two.

**Test:** `tests/market/test_utility_invoices.py`, `test_invoice_belongs_to_the_holder_of_its_period`, and `tests/final_run/test_utility_accounts.py`, `test_invoice_replaces_the_advances_of_every_holder_in_its_period`.

**Cost:** Two holders' invoices cannot overlap.
