# An approved upgrade split the validators between two releases

**Found by** the operator tester, a model.

**How it showed.** With one of four validators down, the leader's link failed for 3 s just as it finalized an upgrade. It switched alone. The other two lacked the finalization, the handshake kept them from fetching it, and the ledger stayed halted.

**Cause.** A validator waited only for connected peers before it left for the next release.

**Fix.** It now stays until a quorum is known to have the upgrade's block, from their statuses or because they run the next release. Then `f + 1` honest validators have it, and each serves it until it switches. Once all of those have switched, the rest follow by the existing rule for validators that are left behind.

Release 0.2.0 still switches by the old rule, and only it can serve the block to its peers. So before this release first opens the data directory, it replaces itself with 0.2.0 once more,
whose watcher a script exchanges for the new one (`hosting/early_switch.py`). It skips that if 0.2.0 is gone or fails, or if the validator lacks the block. The file `upgrade-opened` shows that this release has opened the directory since the switch, and `validator upgrade` removes it.

**Option that was dropped.** A courier that speaks the old protocol cannot deliver to higher seats, since those dial and accept only probes.

**Cost.** The switch waits for one more status, about 0.2 s, or for a probe of at most 3 s. From 0.2.0 it takes two more starts: on a loaded machine, 8 s instead of 2 s for each validator.

**Two faults of that fix**, found by its tester, a model:

- It took `last-run` for that sign. So a validator that had run this release too early, or after many lost disks, and then returned to 0.2.0, switched by the old rule. The ledger then stayed halted in the case `returned`.
- A validator ignored SIGTERM and SIGINT while it inspected 0.2.0, or while 0.2.0 opened a directory without the block: `exec` discarded a signal that the event loop had not yet handled.
  An early SIGINT also counted as a failure of 0.2.0. The loop now runs before each of those two `exec` calls, and that exit code ends the process.

**Since 0.4.0,** a district of 0.2.0 upgrades through 0.3.0, so only that release has the second start and its signal tests; see [the chain](../migration-chain.md).

**Tests.** `tests/simulator/test_upgrade_switch.py`, `tests/upgrades/test_split.py`, and for step 4 `test_district_boots_and_publishes_the_next_schedule[0.3.0]`, in which three of four validators lack the finalization.
