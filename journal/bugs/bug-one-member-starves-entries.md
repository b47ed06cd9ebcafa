# One site starved other members' entries, and filled the disk

**Found by** the tester of guards and access rules, a model.

**How it showed.** One site sent 183 entries of 4 kB to each validator before each idle block, within its rate limits. 7 or 8 of 20 honest readings had no receipt after 90 s. The same traffic grew a data directory to 102 MB in 100 s.

**Cause.** A relay's window counted entries, but its quota in the pools counts bytes and batches. So an honest relay published more than the pools hold, and they evicted its oldest batches. And a key's only limit was a rate of 30 entries a second, which suits a backlog but had no end.

**Fix.** A relay keeps all its unfinalized batches within that quota, and gives entries other than bids half of it. The rest waits in the fair queue, where an honest entry goes first. Each key also has a long-run quota at each relay (`validator/batches/key_quotas.py`): 256 bytes a second after a burst of 1 MiB, in which a rejected entry counts eight times.

Charging only rejections was dropped, since valid declarations fill a disk just as well. An entry that another key has forwarded is queued only once and carries no penalty, or a faulty validator could use up an honest signer's quota.

**Cost.** A backlog beyond 6,000 readings drains at 1.5 readings a second through one relay.

**What remains.** The quota is per relay, so a key that uses all 31 can add 86 MB of rejected entries a day, before compression. A faulty relay is bound only by its own budget.

**Tests.** `test_pools_evict_no_batch_of_an_honest_relay` and `test_key_adds_a_bounded_size_to_the_ledger` in `tests/validator/test_relay_quotas.py`. With the tester's script, all 20 readings have their receipts.
