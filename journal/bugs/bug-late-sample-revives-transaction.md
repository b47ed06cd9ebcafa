# A meter value after StopTransaction revived the transaction

**Found by** the clients tester, a model.

**Symptom.** An empty connector got 100 kW, and the only vehicle 15 kW.

**Cause.** Any id was adopted while the status was `Charging`, and the adopted start, by the agent's clock, then outdated the `Available`.

**Fix.** A charger's last 16 stopped ids are never adopted, and any `Available` ends an adopted transaction.

**Test.** `test_late_sample_revives_no_transaction` in `tests/chargers/test_quirks.py`.

**Cost.** None.
