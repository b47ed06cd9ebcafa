# Entries of generated keys bypassed a relay's quota

**Found by** the tester of guards, a model.

**How it showed.** One meter's key forwarded `ResendRequest` entries of newly generated keys for 25 s. Another meter's reading then got no receipt in 75 s, and a validator's memory rose from 142 to 324 MiB.

**Cause.** A relay charges a forwarded entry to its signer if it can still take effect, and any key may sign a `ResendRequest` or evidence of conflicting votes. So each generated key got a quota and a share of the queue. For the same reason, replaying a member's old `ResendRequest` used up that member's quota.

**Fix.** A forwarded entry is charged to its signer only if the ledger has a quota for that key, and a `ResendRequest`, which no client forwards, never is. The tables of keys thus hold only the ledger's, and drop the others when the roster changes. Beyond 64 MiB in the queue, a key gets only two entries in it.

**Option that was dropped.** One limit for the whole queue. Flooding keys would fill it, and the relay would refuse everyone else.

**Cost.** After a long outage, a relay with over about 500 meters refuses more of their backlog at first. They send it again.

**Tests.** `tests/validator/test_relay_quotas.py`, from `test_entries_of_generated_keys_share_their_senders_quota` on.
