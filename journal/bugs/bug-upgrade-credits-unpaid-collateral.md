# The upgrade from 0.1.0 credited collateral that was never paid

**Found by** the operator tester, a model.

**How it showed.** A site without a first bill had 500 deposited.

**Cause.** The migration took a deposit of 0 for a founder that had paid.

**Fix.** The deposit stays 0, and the account asks for the collateral.

**Cost.** The site has no credit until it pays.

**Test.** `tests/fixtures/test_money_migration.py`: `test_site_without_a_first_bill_still_owes_its_collateral`.
