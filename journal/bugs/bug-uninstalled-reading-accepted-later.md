# A reading that was rejected before its meter's installation took effect later

**Found by** a second reader of the manual, a model.

**How it showed.** A new meter's reading was rejected as `wrong_key`. After the service record, anybody who had a copy could get it accepted.

**Cause.** Only an installed meter had a row for verdicts.

**First fix.** The ledger keeps the next sequence number of 64 keys that could still become a meter's, and a new meter's row begins with it. A copy is then a `replay`. When a key is forgotten, the block's time becomes the lowest number of a new meter, as for [other outsiders](../one-verdict.md).

**Cost.** Up to 3 kB of state. Such a reading is lost, so the agent and the meter's service send none before the record. After a flood of unknown keys, a new meter's queue gets new numbers, and a forgotten reading whose number is above the ledger's time could still be accepted.

**What stayed open.** Any key can become a meter's, and any number of keys can be rejected, so a bounded state can only cover the forgotten readings by a limit on every new meter. Each such limit lets a flood do more harm:
- The highest forgotten number can be the largest possible one, which no new meter could pass.
- A limit above the numbers of `meter sign` rejects every reading that an agent forwards, since that signer gets no receipts.
- A limit on the readings' times drops the energy of a first queue.

The reading that was accepted later is one that the installed meter has signed, for a time after its service record's.

**Test.** `test_reading_from_before_the_installation_stays_rejected` in `tests/market/test_metering.py`.

**How it was closed.** The [entry filter](../entry-filter.md) discards an entry whose key was never a member's. Such a reading has no verdict that a later acceptance could contradict, and cannot displace another key from the table.
The table was [deleted](../meter-admission.md) with the online repairs. The test is `test_reading_of_an_uninstalled_meter_has_one_verdict_despite_a_flood_of_unknown_keys` in
`tests/validator/test_entry_filter.py`, which replaces one that expected the rejection.
