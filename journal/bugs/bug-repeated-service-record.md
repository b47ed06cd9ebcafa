# A repeated `exchange-meter` approved the meter's next record

**Found by:** the operator tester, a model.

**Symptom:** After one owner's repetition, the other alone could rebase the meter later, and 150 kWh went unmetered.

**Cause:** The command signs for the current count of records, which the first record had raised.

**Fix:** The ledger rejects a record with the card and time of the last applied one, and the command says so.

**Cost:** None.

**Test:** `tests/membership/test_key_claims.py`, `test_repeated_service_record_approves_no_further_one`.
