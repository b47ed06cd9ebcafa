# A supplier that left paid for the solve that failed without it

**Found by** the money tester, a model, as a lead.

**How it showed.** After `leave`, an indispensable supplier was billed `failed_solve`.

**Cause.** The ledger held it at 0, which counted as withdrawn supply.

**Fix.** A site is not liable for a solve from the interval of its leaving on.

**Cost.** None.

**Test.** `tests/membership/test_forced_costs.py`: `test_supplier_that_leaves_pays_for_no_failed_solve`.
