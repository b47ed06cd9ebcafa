# A replaced validator that missed its handover never learned of it

**Found by** the project's own records, and shown by the history tester, a model.

**How it showed.** A validator that was down during its replacement reported `no_quorum` and `halted` for a healthy district.

**Cause.** Its peers refused its key, so it could not fetch the handover.

**Fix.** A validator without a quorum asks its peers for their handovers, with its TLS key. A former validator gets those up to its own, and then reports only `no_seat`.

**Cost.** Two seconds without a quorum cost one connection attempt per absent peer.

**Test.** `tests/deployment/test_live_successors.py`.
