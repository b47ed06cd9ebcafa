# Forwarded replays used up a site's quota, and delayed its solve requests

**Found by** the entries tester, a model.

**How it showed.** An agent forwarded 4,500 readings that a standby gateway had overtaken. An outage then waited over 60 s for its schedule.

**Cause.** A forwarded entry that cannot take effect is charged to its sender, and shared one quota with the sender's own entries.

**Fix.** Such entries, and a meter's own replays, have a separate quota for each key.

**Cost.** A key can add 256 bytes a second in each of its quotas, and an eighth of that if the entries are rejected. Replays beyond the burst still drain slowly, and later readings in the same queue wait for them.

**Test.** `tests/validator/test_relay_quotas.py`: `test_replayed_readings_use_up_no_quota_of_valid_entries`.
