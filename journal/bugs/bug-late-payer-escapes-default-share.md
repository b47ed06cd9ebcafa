# A member that paid late bore none of another's default

**Found by:** The tester of the operator's tools, a model.

**Symptom:** A bakery was 1.00 short when a period was cleared, and paid at once. The office bore 1,500 of a third member's default instead of 375.

**Cause:** A defaulter has no share of the period's defaults, and its payment reversed only its own write-off.

**Fix:** An allocation keeps its shares and the period's energy. Once a defaulter has paid its write-off, the remaining shares are divided again with it. Charging it at the clearing instead would need an allocation for each defaulter, since refunds are proportional.

**Test:** `tests/market/test_default_shares.py`, `test_site_that_pays_late_ends_with_the_share_of_one_that_paid_in_time`.

**Cost:** Two more columns for each of at most 8 allocations. Defaults from before the upgrade keep their shares.
