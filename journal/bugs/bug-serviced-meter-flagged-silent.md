# A meter was flagged silent just after its service record

**Found by** the operator tester, a model.

**How it showed.** A suspended meter had kept reporting. The first bill after its service record raised `meter_silent`.

**Cause.** The intervals in which the ledger refused its readings counted as silence. Its open case hid that until the ruling.

**Fix.** A suspended meter's service record restarts the count.

**Test.** `test_suspension_is_no_silence_after_the_service_record` in `tests/market/test_metering.py`.
