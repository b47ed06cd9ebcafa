# The audit blamed an honest relay

**Found by** the tester of guards and access rules, a model.

**How it showed.** A faulty leader proposed a batch under the index of relay 2, with a colluding site's bid that had valid MACs and no valid signature. The block was finalized, and `audit` printed "Evidence against site 'bakery' and relay 2".

**Cause.** A batch's relay is unsigned. A pushed batch had to come from that relay, but a fetched one did not, and its MACs were accepted from anyone.

**Fix.** MACs count only if they come from the relay that the batch names. An honest validator never sends any with a fetched batch, so nothing else changes. A finalized bid without a valid signature now proves that some honest validator got its MAC from that relay.

**What remains.** Blocks that earlier releases finalized do not have that guarantee.

**Test.** `test_unsigned_bid_passes_by_mac_only_under_the_relay_that_has_sent_it` in `tests/simulator/test_vouching.py`. With the tester's script the block is refused, and its control still names relay 0.
