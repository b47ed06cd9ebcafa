# A former grid holder could withdraw before the utility's invoice

**Found** as a lead from reading the code, by a model, and reproduced on the payout blocks.

**Cause.** A holder needs no collateral, since its later income covers what an invoice takes back. A former holder has no such income, and the block on a leaver's deposit covers only sites that share defaults.

**Fix.** A former holder's deposit is blocked while an invoice can still settle one of its intervals. That holds only in a district that has recorded an invoice, since the block would otherwise always last 128 days, for nothing.
A smaller block has no bound to use: the invoice's price is unknown until it is recorded.

**Cost.** An honest former holder gets its last income only after the owners have recorded its last invoice.

**Limit.** What it has withdrawn while it still held the connection is not secured.

**Test.** `test_former_holder_withdraws_nothing_until_its_intervals_are_invoiced` in `tests/market/test_utility_invoices.py`.
