# A feeder's owner could block a join whose meter already signs

**Found by** a reading of the project's own records.

**How it showed.** The owner installed the joining site's meter key as its check meter's. Once that meter's readings arrived, the join was invalid, and the site needed a new meter key.

**Cause.** A reading proves who holds the key, but not where the meter is installed.

**Fix.** The key's holder knows. A change may take an exchanged key that has itself approved the change, with the existing `member approve`. It may also take a former check meter's key, which can no longer connect.

Letting a join take any exchanged key was rejected: a joining site could silence another member's meter, unless approvers notice. Binding a reading to its location would change every reading's format.

**What remains.** A site's and its feeder's owner together can claim the key, wait for a reading, and exchange the meter again. Taking that key would end the site's access to its old readings. The joining meter then needs a new key, and must not send before its join.

**Cost.** One more approval, only after such a claim.

**Tests.** `tests/membership/test_key_claims.py`.
