# One verdict for each entry

**Problem.** Seven types of entry kept their own sequence numbers, each beside its subject. Most recorded nothing on a rejection, and some forgot an entry once it had completed its change. So a replay could apply a rejected entry, a resend could get another verdict, and a signer with a wrong number stayed locked out.

**Design.** `market/verdicts.py` keeps one history for each key and type: the latest verdicts, and a lowest number that covers the forgotten ones. It runs before a type's rules, which no longer look at numbers. Readings follow the same rule in their kernel, with a ring of 64 verdicts for each meter. A replay is never recorded, so that nobody but the signer can displace a verdict. Its rejection names a fresh number.

Keys that are no members' share 64 histories. When one is dropped, the block's time becomes the lowest number of every new history. The migration sets the same time.

**Options that were dropped, without measurements.**

- One strictly increasing number for each key is simpler, but an owner's concurrent commands on different subjects would reject each other.
- Refusing numbers above the ledger's time would make the clock always a valid number. Such an entry would then become valid later, unless it is remembered without a limit.
- An index of past entries at each validator could answer a resend with the first receipt, but a faulty relay would not use it.

**What failed.** Keeping a meter's number across a rebase broke the audit's test in which a meter restarts from 0, and a rebase is the only way out for a signer that gets no receipts. A rebase now frees the numbers and keeps the verdicts. A sequence number could not be appended to `Proposal`, whose digest covers its encoding, so approvals have a new type.

**Cost.** 528 bytes of state for each meter, and about 55 bytes for each remembered entry: at most 4 of each type for a site, and 128 for an owner. A listed rejection grows by 2 to 10 bytes.

**Limits.** A bid belongs to its round: a copy of a rejected one is a `duplicate`, and one that its site signed for a future round counts once that opens.
