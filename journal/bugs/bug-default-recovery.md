# A recovered default went to another defaulter

**Found by** the money tester, a model.

**How it showed.** The punctual member lost 710 for good.

**Cause.** Nothing recorded who had been charged, so a recovery was shared by current energy.

**Fix.** The ledger keeps each default's write-offs and charges, and a recovery reverses them in proportion. Shares of a default now sum exactly.

**Cost.** Up to 8 such records are kept, and further ones are merged. For arrears from release 0.2.0, the migration estimates the charges ([open](bug-migrated-default-refund.md)).

**Test.** `tests/market/test_returned_money.py`: `test_defaults_cost_nobody_anything_once_all_arrears_are_paid`.
