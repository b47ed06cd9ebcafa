# A faulty validator can fill the others' disks

**Found by** the project's own records.

**How it shows.** A faulty relay sends batches of entries that the ledger rejects, and every validator stores them for ever. Only the size and the rate of blocks bound that: 2.9 MB every 2 s at 400 sites, or 125 GB a day before compression.

**Cause.** Only a relay applies the quotas of keys. The others do not know who sent an entry to it.

**What was tried.** The first two prototypes gave each relay a budget of 1 MiB for rejected entries, and ignored its batches beyond that. The first left out bids, and did not stop a faulty leader. The second needs no signed batches:

- Each validator charges a finalized batch's rejections to the relay that sent it, or to the leader if it was fetched.
- Beyond a leader's budget, a fetched batch needs `f + 1` vouchers. An honest leader's batches [have them](bug-padded-and-reported-batches.md).
- An honest relay pauses all entries but bids at half of its budget, which refills by 32 bytes per site and second.

Four validators ran for 120 s in the simulator, and the faulty one sent up to 80 kB every 2 s. MB stored:

| The faulty validator | Today | Second prototype |
| --- | --- | --- |
| Sends a rejected dispute to all, as the test does | 5.0 | 1.2 |
| Sends each validator another batch, and reports them all | 0.2 | 0.2 |
| Leads, and proposes batches in an honest relay's name | 5.0 | 1.2 |
| Sends 200 of its own `Rejoin` entries, which are accepted | 1.8 | 1.8 |

It meets the test's limit, and was not kept. Accepted entries still fill the disks. And eight keys that sent rejected disputes to an honest relay delayed another key's entry there by over 300 s, instead of 2 s. They can do that at every relay.

A third prototype had no budget per relay, which hostile members could exhaust. Each validator charged the first finalized copy of an entry to its signer, and all unknown keys to one quota.
It did not acknowledge a batch with a signer in debt, a repeated entry, or an entry with four finalized copies. Honest relays dropped such a signer's entries. In the same setting, MB stored:

| The faulty validator sends | Today | Third prototype |
| --- | --- | --- |
| Copies of one rejected dispute, as the test does | 5.0 | 0.04 |
| Distinct disputes, under its own key or new keys | 5.0 | 1.2 |
| Its own `Rejoin` entries | 1.8 | 1.1 |
| A colluding site's distinct bids | 2.5 | 2.2 |

It was not kept either. Bids still fill the disks. A key in debt delayed another's entry at the same relay to 5.5 s instead of 1.5 s, and to over 300 s if the relay did not drop its entries, as one that lags would not.
By design, a faulty relay could also use up an entry's copies, after which a resend would get no verdict. And the counts need every digest of the history, which no snapshot holds.

These were worked through on paper:

| Option | Why not |
| --- | --- |
| A budget that hostile members cannot exhaust | It is the sum of all keys' quotas, since a faulty relay looks like an honest one whose clients are all hostile. At 400 sites that is about as much as today's bound. |
| Each validator charges every copy to its signer | A hostile member could use up another's quota by replaying its entries. |
| A limit on a block's rejected bytes | A leader learns of rejections only by executing, and must include confirmed batches. |

**How it was closed.** All three prototypes refused whole batches before the vote. The [entry filter](../entry-filter.md) instead discards single entries at execution, by quotas in the replicated state.

**Test.** `tests/simulator/test_relay_disk_use.py` and `tests/validator/test_entry_filter.py`.
