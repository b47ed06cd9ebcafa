# An exchange dropped the new meter's queue

**Found by** the money tester, a model.

**How it showed.** A meter was exchanged at 01:00, and its gateway repeated the last values until the owners signed the record at 05:00. The new meter's 16 queued readings were rejected as replays, 800 kWh stayed unbilled, and the honest site was flagged `false_meter`.

**Cause.** Without registers, the next installation began after the old meter's last accepted reading, and the new key inherited the old one's latest time.

**Fix.** The meter table keeps `LAST_ADVANCE_MS`, the earliest time from which the registers can have had their present values. The new installation begins at the signed time or at that one, if it is later, and the repeated values close the old one.
Using the signed time alone would drop what the old meter counted after a time that was rounded down. Using the time of the reading that showed the advance fails if the old gateway was offline across the exchange.

**Cost.** 8 bytes of state for each meter. A meter that is migrated from rules 4 counts as having advanced until its last reading.

**Test.** `tests/membership/test_recorded_registers.py::test_exchange_bills_the_new_meters_queue_although_the_old_gateway_repeats_its_last_value`.
