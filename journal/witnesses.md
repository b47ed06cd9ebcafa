# Witnesses against rolled-back disks, and the recovery block

## The problem

A quorum that started from snapshots forked the ledger and lost saved entries, unless a validator with later blocks connected within 2 s ([the bug](bugs/bug-backups-fork-beside-slow-peer.md)).
The earlier fix inferred a restore from inode times. It grew to 255 lines over six bugs, could not see a snapshot at all, and [let `chmod -R` halt a stopped quorum](bugs/bug-renamed-backup-forks.md).
After a real loss, the owners created `accept-loss`, and the old epoch went on. That [needed the keys of the backup's committee](bugs/bug-accepted-loss-needs-destroyed-key.md), and left clients on the lost branch.

The bug's own argument had the missing concept: a rollback and a power loss look the same only "as long as no client with a later proof reaches" the quorum. Agents and meters hold such proofs all the time.

## Witnesses

Agents and meters store their highest proof, and a starting validator asks them before it votes. The rules and their argument are in `validator/voting/witnesses.py`.

| Choice | Alternative, and why it lost |
| --- | --- |
| The wait ends 8 s after the first answer. | Waiting for a majority of sites breaks liveness, since a roll is published with most sites silent. A timeout from the start forks whenever the sites' network returns later than the validators. |
| Without any answer and with a validator absent, it never ends. | No solve can finish then anyway. The price is that owners' commands wait too. |
| With all validators connected, it ends 2 s after the start. | Ending at once forks if all are rolled back, as on one hypervisor. Waiting for a witness would stop every district whose agents are down for maintenance. A starting quorum already waited 2 s, so this costs nothing. |
| An owner's command is no witness, and a reader with a site's key answers only if it has the stored proofs. | The operator who has just restored the disks would start the timeout by asking for the status. |
| A validator also waits for the block of the highest proof. | With the certificate alone, a rolled-back validator that had not signed it could vote before its peers reported their loss. |
| Proofs travel between validators when a status shows the need. | A site dials only `f + 1` validators. My first version sent the proof before the first status, which fails when the receiver does not know the proof's epoch yet. |
| Two files that are overwritten in turn. | Replacing one file takes two syncs and a new inode. The proof is its own checksum. |
| The signatures are checked before a row or a receipt is taken. | A site accepts a round's certificate by its tags, which no validator can check. A relay could otherwise blind its sites with valid tags beside invalid signatures. |

**Wrong guesses.**

- I first let an answer count whatever it held. A snapshot from just after the last vote of an epoch then passed the gate: the witness could show only the handover, whose vote was in the log. An answer now counts only for the latest known epoch.
- The epoch alone does not exclude every discarded branch, since release 0.3.0 went on in the same epoch, and reused the numbers of lost ones. A proof must therefore also be later in time than the tip.
- Six upgrade tests then halted with one validator down, since agents of the earlier release cannot connect. Until the first block of new rules, the 8 s count from the start.
- A request has 40 bytes and its answer 4 KB, so a hostile validator could have filled a site's uplink. A client answers once per connection, and a validator ignores statuses that come too fast.

## The recovery block

| Option | Result |
| --- | --- |
| Keep `accept-loss`, and resume the old epoch. | A member with a proof of a lost block could halt the ledger again at each restart, and a backup's committee may have no keys left. |
| A record beside the chain. | Clients, snapshots, the audit and the handover file would each need a second kind of proof. |
| A block whose epoch follows the surviving one. | It reuses the numbers of lost epochs, so "the later committee wins" no longer holds where validators choose their connections. |
| **A handover block in the latest lost epoch, which holds the lost handovers' proofs.** | Chosen. Every list of handovers still has one proof per epoch, and a client that had followed the lost ones needs nothing else. |

The consent names a height. A file without one also covered a loss that its owner had never seen.
The block skips a million solve numbers. Sites have signed bids for the lost solves, and a second bid for the same round would be evidence against them.
An agent that has seen a discarded block exits once instead of resetting itself, because its client, its controller and its roster all hold heights.

**What the simulator found.**

- The first version built on the finalized tip. A validator that lost power had its last block only as a notarized one, and the recovery discarded it, which `accept-loss` had not. The parent is now the highest notarized block.
- A signer that got the certificate from a peer took it for a lost handover, and signed a second recovery. Each round left two more validators without a floor, for 40 epochs.
- In 2 of the first 60 seeds all validators signed, and no quorum formed. They held the same lost handover with different quorums of signatures, so their blocks differed. They now keep the least encoding, and compare digests before they sign.

**Limits.** A recovery needs every seat, so one dishonest validator can prevent it, as before. A replaced validator is disconnected as soon as its handover is known, so its directory must be restored at its successor.
A snapshot with memory does not start the process, and so asks no witness. A backup from before the upgrade is recovered by release 0.3.0, which removed the voting rules that only that case had needed.

The inode times, `accept-loss` and the substitution of seats were removed by "Ask clients for their proofs at a start, and recover by a signed block" (8e122737).

## Measurements

A proof of 31 validators has 3.2 KB. On a loaded machine, checking its signatures took 2.6 ms of CPU, which a site now spends once per row. Overwriting a slot took 0.16, 0.23 and 1.9 ms
(the median of 100 writes, in three alternating runs), and replacing a file 1.05 to 1.2 ms. Both write one block of data.

With witnesses that show no proof, the seeds of `python -m tests.simulator --witnesses` fail, as a test checks.
A sweep from seed 1000 with four validators was stopped after about 500 seeds, and 12 seeds with seven passed. Two seeds failed, and pass now: one waited for a height that the recovery had discarded, which was the fault of the harness.
In the other, a validator took its own signature in a recovery for a vote, and resent it.

On real processes, `tests/deployment/test_live_witnesses.py` rolls back three of four validators under load, with only a restarted agent or only a restarted meter as the witness, and loses nothing.
A ledger on which release 0.3.0 had accepted a loss passed the audit and the rehearsal of the upgrade; that was run by hand.

## Later checks

- **Beside Byzantine validators.** `--witnesses --byzantine` adds validators that ignore witnesses and vote from their old disks. 160 seeds with 4 and 7 validators, and 3 with 31, had no fork. A joint recovery may then end a term with a finalized view,
  because lost and dishonest validators together are a quorum, so that mode leaves out this one check of the votes. A dishonest validator can block the recovery until its owner repairs it.
- **File copies.** A quorum restored by `cp -a` of running validators reported `loss_possible` beside a running agent and meter in 8 of 8 runs, and the recovery kept every reading.
- **A restart that once did not vote within 60 s** on oversubscribed cores left no logs. Ten more runs of that scenario, with 50 restarts at a load of about 70 on 32 cores, all passed. Its cause is unknown.
