# An approved upgrade split the validators between two releases

**Found by** the operator tester, a model.

**How it showed.** With one of four validators down, the leader's link failed for 3 s just as it finalized an upgrade. It switched alone. The other two lacked the finalization, the handshake kept them from fetching it, and the ledger stayed halted.

**Cause.** A validator waited only for connected peers before it left for the next release.

**Fix.** It now stays until a quorum is known to have the upgrade's block, from their statuses or because they run the next release. Then `f + 1` honest validators have it, and each serves it until it switches. Once all of those have switched, the rest follow by the existing rule for validators that are left behind.

Release 0.2.0 still switches by the old rule. Two ways to repair that from the new release were dropped. A courier that speaks the old protocol cannot deliver to higher seats, since those dial and accept only probes.
Running the old release again as a child would let it open a data directory that the new one has written. Returning to it before the first write would avoid that, but 0.2.0 switches again within 0.25 s unless a peer has connected, so its watcher would have to be patched at run time. None of these was built. The manual's step 4 instead restarts the validators with the new release, which fetches and executes the missed block, and `peers_not_upgraded` names that remedy.

**Cost.** The switch waits for one more status, about 0.2 s, or for a probe of at most 3 s.

**Tests.** `tests/simulator/test_upgrade_switch.py`, and for the manual's step `test_district_boots_and_publishes_the_next_schedule[0.2.0]`, in which three of four validators lack the finalization.

What remains is shown by `test_validator_of_release_0_2_0_that_alone_has_the_upgrade_stays`, which is expected to fail.
