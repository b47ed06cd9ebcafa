# An owner's second invoice erased its first

**Found by:** The tester of the operator's tools, a model.

**Symptom:** Two owners each recorded January and then February. January never took effect, and was then refused for ever.

**Cause:** The state kept one record for each signer, and a settled invoice dropped every earlier interval.

**Fix:** A record counts until its signer replaces it for the same period, or that period is settled. Invoices settle in any order. A record beyond 16 per owner is refused.

**Test:** `tests/market/test_utility_invoices.py`, `test_records_of_several_invoices_count_in_any_order` and `test_record_beyond_the_owners_limit_is_refused_and_replaces_none`.

**Cost:** A change of the state, which the migration makes. A period that 0.4.0 has skipped needs an adjustment, since its intervals are gone.
