# A suspended meter's owner was told to reconnect it

**Found by** the project's own records.

**How it showed.** Two hours after its suspension, a check meter also got `meter_silent`. The dashboard said that it had sent no reading, and that reconnecting it would close the case.

**Cause.** The flag did not say that the ledger itself rejects the readings.

**Fix.** The flag has the number `is_suspended`, and its case then names the service record as the remedy. The flag stays, because it holds the value of unexplained energy after the first case is ruled.

**Cost.** None.

**Tests.** `test_silence_of_a_suspended_meter_is_marked` in `tests/market/test_metering.py`, and `test_silent_meter_needs_service_if_it_is_suspended` in `tests/gateway/test_case_views.py`.
