# A removed site's meter needed service for ever

**Found by** the gateway tester, a model.

**How it showed.** After a removed site's final bill, the page still counted its suspended meter as an open case, and the ledger refused the printed command.

**Cause.** The gateway ignored departures when it decided whether a meter needs service.

**Fix.** A meter needs no service from the interval in which the ledger refuses its service record.

**Cost.** None.

**Test.** `tests/gateway/test_case_views.py`, `test_meter_of_a_removed_site_needs_service_only_until_its_final_bill`.
