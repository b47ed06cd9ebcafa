# A feeder's owner could block a join whose meter already signs

**Found by** a reading of the project's own records.

**How it showed.** The owner installed the joining site's meter key as its check meter's. Once that meter's readings arrived, the join was invalid, and the site needed a new meter key. After a first fix, a site's and its feeder's owner together could still claim the key, wait for a reading, and exchange the meter again.

**Cause.** A reading proves who holds the key, but not where the meter is installed. And a site's former keys could never be taken, since access to old readings followed the key.

**Fix.** The key's holder knows where it is. A change may take an exchanged key that has itself approved the change, with the existing `member approve`. It needs no such approval for a former check meter's key, nor for a site's once that meter's day for a backlog is over. Entries up to the change's height stay readable by the site that had the key, and are not readable by the new holder.

Letting a join take any exchanged key was rejected: a joining site could silence another member's meter, unless approvers notice. Binding a reading to its location would change every reading's format.

**Cost.** One more approval, only after such a claim.

**Tests.** `tests/membership/test_key_claims.py`.
