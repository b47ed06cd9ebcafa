# Forwarded replays used up a site's quota, and delayed its solve requests

**Found by** the entries tester, a model.

**How it showed.** An agent forwarded 4,500 readings that a standby gateway had overtaken. An outage then waited over 60 s for its schedule.

**Cause.** A forwarded entry that cannot take effect is charged to its sender, and shared one quota with the sender's own entries.

**Fix.** Such entries, and a meter's own replays, have a separate quota for each key. A queue also no longer sends readings whose numbers a rejection has shown to be used up, so that valid ones do not wait behind them.

**Cost.** A key can add 256 bytes a second in each of its quotas, and an eighth of that if the entries are rejected.

**Test.** `tests/validator/test_relay_quotas.py`: `test_replayed_readings_use_up_no_quota_of_valid_entries`. `tests/meter/test_service.py`: `test_forwarded_readings_whose_numbers_are_used_up_do_not_delay_a_valid_one`.
