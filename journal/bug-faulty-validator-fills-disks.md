# A faulty validator can fill the others' disks (open)

**Found by** the project's own records.

**How it shows.** A faulty relay sends batches of entries that the ledger rejects, and every validator stores them for ever. Only the size and the rate of blocks bound that: 2.9 MB every 2 s at 400 sites, or 125 GB a day before compression.

**Cause.** Only a relay applies the quotas of keys. The others do not know who sent an entry to it.

**What was tried.** In a prototype, each validator kept a budget of 1 MiB per relay for rejected entries other than bids, and ignored that relay's batches beyond it. Four validators ran for 120 s in the simulator, and the faulty one sent 80 kB every 2 s. MB stored:

| The faulty validator | Today | With the budget |
| --- | --- | --- |
| Sends a rejected dispute to all, as the test does | 4.6 | 1.2 |
| Sends rejected bids | 4.8 | 4.8 |
| Sends each validator another batch, and reports them all | 13.4 | 3.9 |
| Leads, and proposes batches in an honest relay's name | 4.6 | 4.6 |

So the budget would meet the test's limit, and leave the attack. It was not kept, since it also lets hostile members use up an honest relay's budget, which delays that relay's readings.

These were worked through on paper:

| Option | Why not |
| --- | --- |
| Each validator applies the quotas by signer | A relay can replay every member's entries. At 400 sites their quotas add up to more than its pool allows today. |
| Charging a block's rejections to the relay that each batch names | Batches are not signed, so a faulty leader could exhaust every honest relay's budget. |
| Charging a fetched batch to the peer that served it, which needs no signature | A faulty relay can have an honest leader serve its batches, and so use up that leader's budget. |
| A limit on a block's rejected bytes | A leader learns of rejections only by executing, and must include reported batches. |

A fix needs signed batches and budgets in the replicated state, which also end a leader's duty to include a batch. That would bound [reported spam](bug-padded-and-reported-batches.md) too. Until then, a quorum can replace the validator.

**Test.** `tests/simulator/test_relay_disk_use.py` is expected to fail. It shows the first row only.
