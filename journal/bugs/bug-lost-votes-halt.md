# More than `f` lost disks halted the ledger for ever

**Found by** a reading of the project's own records, and shown on real processes by the history tester, a model.

**How it showed.** Two of four validators came back with an empty or restored disk. All ran and were connected, no block followed, and the status said to wait.

**Cause.** A validator that has lost votes waits for a quorum to finalize its nonce, and no quorum was left.

**Fix.** `validator/voting/joint_recovery.py`, which has the safety argument. With all `n` validators connected, the ones without votes follow the others' nullify votes out of two terms, and vote from the next. If a whole quorum has lost votes, each of those owners must first create `accept-loss`.

**Options that were dropped.**
- Voting nullify at once. A lost finalize vote, and a later one of an intact validator, could then finalize a nullified view.
- Voting from the next term. A lost notarize vote may be in that term, if only the lost disks had seen the nullification.
- Resuming with `f + 1` intact validators instead of all. That is safe only without any Byzantine validator. With all connected, every honest disk has been read.
- Taking the floor from the peers' floors. Each validator would then add a term to the last one's.

**Limits.** No procedure can keep a block that is on no honest disk, which takes a quorum of lost and Byzantine validators together.

**A false flag.** A validator that had voted finalize on a notarization which only lost disks held was flagged for its later nullify vote. The recovery needs that vote. So if the signer reports lost votes, peers withhold the evidence until a quorum has reported that it can vote in that view (`voting/deferred_conflicts.py`). Counting the non-voting validators instead failed, since a peer need not have heard all of them. A dishonest validator could still submit the pair, since execution cannot know of the recovery. That takes over `f` faults.

**Cost.** Two leader changes. A status message's `voting_floor` may now be empty.

**Tests.** `tests/simulator/test_joint_recovery.py`; 150 seeds of its first test passed. The vote checker used to reject every vote in a term whose votes were lost. It now admits a nullify vote there, once the honest nullify votes that it has seen leave no quorum to finalize that view, or with the owner's consent.

`tests/simulator/test_conflicting_votes.py` covers the flag.
