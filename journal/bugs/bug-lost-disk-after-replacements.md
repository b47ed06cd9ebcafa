# The last founder never recovered from a lost disk

**Found by** the storage tester, a model.

**How it showed.** After three of four validators had been replaced, the fourth lost its disk. It stayed at height 0 without peers, and no new client could reach the district.

**Cause.** It knew only the committee of the genesis, so it dialed the replaced validators and refused their successors.

**Fix.** Validators send the proofs of their handovers to each seat that is not connected (`hosting/handover_exchange.py`). The receiver checks them from the genesis, and connects to the latest committee.

**Options that were dropped.** Rewriting a roster file at each handover fails under systemd, where the key's directory is read-only, and leaves the backup outdated. Accepting any unknown key would let strangers grow the listener's tables.

**Cost.** A validator without a quorum accepts one key that anyone can derive, for 1.5 s per connection and within the listener's limits for one key. A seat that is down is dialed every 2 s.

**Test.** `tests/deployment/test_live_successors.py`.
