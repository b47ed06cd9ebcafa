# Two processes with one signing key both kept voting

**Found by** a reading of the project's own records, and shown on real processes by the history tester, a model.

**Cause.** `duplicate_key` was only reported.

**Fix.** A validator probes its card's address before its first vote, and again whenever a peer reports a duplicate. If another process answers there, or if `f + 1` peers report a duplicate and the address is not known to lead to this process, it stops voting and treats its votes as lost.
It rejoins with a new nonce once the address leads to it, or the reports end. A failed probe does not clear a displacement, since the other process may only be paused.

**Limits.** A copy that cannot reach the card's address votes until `f + 1` peers have noticed it. It dials only lower seats, so for the first `f + 1` seats only those peers' statuses name it.

No complete fix is possible. Two processes that reach different peers each look like the only one, until reports arrive. A failed probe and `f` reports also occur without a copy, behind a router and beside liars, who could then stop every such validator. A [copied data directory](bug-backups-fork-beside-slow-peer.md) only delays the first vote until the copy has rejoined.

**Cost.** The first vote after a start waits for one handshake, or for 3 s where a router drops a machine's packets to its own address.

**Test.** `test_unreachable_port_and_duplicate_key_are_reported` checks that the copy does not vote.

What remains is a [limit of the design](../../docs/limits.md#a-validators-key-in-two-processes).
