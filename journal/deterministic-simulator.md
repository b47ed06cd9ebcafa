# Deterministic simulator

## Problem

`consensus` and `validator` had never run. The failures that other BFT systems shipped are mostly in restart, resend
and catch-up, in interleavings that a run of real processes reaches rarely and cannot repeat.

## Design

`python -m tests.simulator --validators N --seeds A:B --jobs J` runs the real `Node`, market and `Store` in virtual
time, on simulated disks. A seed draws a district of 2 to 4 sites, up to f adversaries, and a few kinds of fault. It
injects faults until honest validators have voted in 50 views, heals the network, and checks progress while the
adversaries go on. One seeded generator feeds everything, `os.urandom` included.

| Choice | Alternative | Why |
| --- | --- | --- |
| The whole `Node` | `Simplex` alone, with a model of blocks | Every bug below is outside the voting rules. |
| Check each vote against the voting rules | Check only for forks | A wrong vote forks only if the rest of the schedule cooperates. The planted finalize after nullify fails 33 of 64 seeds by the rule. |
| 2 to 6 kinds of fault per seed | All kinds in every seed | A few kinds meet each other often. Not measured against the alternative. |
| A connection that lost a frame is reset by the time the network heals | Silent loss for good | TLS cannot lose a frame and stay open, and greetings are sent once per connection. |
| Walk the node's objects and limit every container | A list of known queues | It found `_unacknowledged`, which was on nobody's list. The walk runs every 500th step and at the end; the other checks run at every step. |
| A keyed hash for Ed25519 | Real signatures | A view at n = 31 has 1,860 signature checks. MACs are real. |
| One seed in 20 has solves of 48 rounds | Short solves only | The pace rule and the short window start in round 32. Such a seed costs twice as much. |
| Hand the last solve to an adversary as leader | Whoever leads after the faults | The planted tolerance of censorship passed all 64 seeds, because the censor had lost its term long before. |

A seed costs about 1.1 s of CPU at n = 4, 1.9 s at n = 7 and 28 s at n = 31, on a loaded 32-core virtual machine. The profile is
flat: garbage collection takes 2 to 4%, and another build of Python 3.11 differed by 6%.

## Bugs found

The run without faults passed at the first attempt. No seed has broken agreement or durability; all bugs were in
liveness and bounds. A seed number holds only for the commit before its fix, since any change shifts the draws.

| Found by | Cause | Fix |
| --- | --- | --- |
| n = 4, seeds 92, 180 | A later nullification enters a term without the earlier ones. The validator could then neither vote nor propose, and fetched nothing because the parent was its own tip. With exactly a quorum, the ledger halted for good. | Fetch when the proposal's parent, or any parent, cannot be extended. Certificates are paged per peer, also past a page with nothing new. |
| Seeds 25, 66 | A laggard follows the votes into each new view, and each new view restarted the delay before its sync request. | While behind, only a new height restarts it. |
| Seeds 10, 117, 134 | Every new term counted as a failed one, so planned handovers, or one silent validator's repeated turns, raised the timeout to 19 s. | Count only timeouts, and each leader once. |
| Seeds 27, 115 | With terms of one view, each leader proposed an empty handover block: 52,900 blocks in 60 s, none with an entry. | The genesis requires two views per term. |
| The memory check, under a planted bug | Unsent acknowledgements grew while a validator was rejoining. | Limited to the pool's size. |
| Review, then a flood of proposals | A leader evicted its own candidate with later views, and had any number of blocks of one view executed and written to the log. | One execution per view. |
| Review, then `TricklingPeer` | A peer that sent one block just before each timeout stayed the source: 19 of 60 blocks after 5 s. | Stay with a peer only while it sends full pages. |
| Review, then a relay that sends each validator different batches | A full quota of acknowledgements or reports refused new digests, so honest batches were never named. The validator's own report was refused too, and it broadcast it in a busy loop. | A validator's oldest digests are evicted instead. |
| Review, then `BatchSpammer` | Fetched batches used the sender's quota of 128, while a block may name 1,024. A relay could also evict its batches at the leader after the proposal. Either removed an honest leader. | Fetched batches share a block's quota, and the leader retains what it proposed. |
| Review of the MAC path | After evicting its batch, a relay left the follower with the leader's copy, which has no tags. An acknowledgement then no longer meant a vote. | Remember the digests that passed. |
| `MacSplitter` | A follower delayed its fetch by half of the round so far. A withholding relay thereby made an honest leader late in every round, and removed it within six. | No delay past the collection window's end. |
| Crashes after every count of writes | A quorum that kept failing raised the timeout to 19 s, and it stayed for the next faulty leader. | The scale ends at 16, and drops to 4 with the first block that needed none. |
| n = 7, seeds 53, 60 | With exactly half of the awaited sites heard, every round waited the full 2 s, and the solve timed out. | Half is enough to start the window. |
| n = 4, seeds 981, 1915 | A rejoined validator entered its first term by an unsynced nullification. Another was wiped, and a power loss on all erased the nullification: two could not vote, for good. | Sync the log on entering a term. |
| The same halt | The leader requested each reported batch that every pool had evicted, every 150 ms for the whole halt. | Three attempts per block. |
| n = 4, seed 2053 | A vote that completed a certificate skipped the tally's eviction. | Evict in both cases. |

## Wrong guesses and errors of the simulator

- Seeds 2183 and 3431 looked like votes that skip a view. The checker had cached which views could be nullified before
  a missed rollback added a Byzantine signer. It now evaluates that at each vote.
- Seeds 4118 and 4252 looked like votes from a wiped disk. A backup with all the votes had been restored over the wipe.
- Seed 36291 looked the same. That backup held a vote that had been synced before the wipe but never sent, so the checker
  first saw it at boot. It now excuses a recovered vote whose signature was on the wiped disk, and no other.
- Seed 623: a Byzantine validator refused the correct answer to its own mutated request, which counted as a refusal
  between honest validators.
- A MAC attack seemed to remove the leader between two solves. The test's clock jump had aged a proposal in flight.
- Planting "forget a vote at restart" in the log replay halted the ledger instead of producing a second vote: the boot
  check saw the loss on every validator. The planted bugs now blind only the guard.

## Limits

- Seed 3051: two honest clocks an hour ahead and a Byzantine voter finalized a block time an hour ahead, and the ledger
  halted for that hour. Block time cannot go back, so a wrong clock counts as a fault. In seed 5273 one notarized block
  did the same, with the two clocks wrong at different times. The simulator no longer puts a whole quorum that far
  ahead in one run.
- A leader whose clock is more than a timeout behind the others' is late for a roll and loses its term. Waiting for
  the 2 s of allowed skew instead would give a silent leader those 2 s as well.
- A site can set the pace if it is more than half of the awaited sites.
- Execution, syncs and bandwidth take no virtual time, so the simulator says nothing about overload. Its sites change
  relay by a simple rule of their own, not by `RelayMonitor`, and do not collude except in `MacSplitter`.

## 100,000 seeds

Each sweep has 90,000 seeds at n = 4, 9,000 at n = 7 and 1,000 at n = 31, and takes 32 to 40 core-hours.

| Commit | Result |
| --- | --- |
| a5b9180 | One failure, n = 4 seed 77371. Damage shows only when a block is read, so a reader that met one damaged block after another kept raising the top of the gap. Each history response then ended below it and was discarded, at 2 s a try. The repair now reads up to the top first. |
| a3e2164 | All passed: 7.5 million views, 1.8 million leader changes, 1.1 million crashes (231,000 of them between two writes), 123,000 damaged disks, 70,000 rejoins and 53,000 installed snapshots. |
| 14afd5c | All passed. |
| e0d51f1 | One failure, n = 4 seed 36291, through an error of the checker; it passes with 4283828. All others passed, and so did 1,000 seeds with `--handover`. At n = 4, seeds 76,000 to 89,999 ran on a319140, which has the same validator code. Without those: 6.8 million views, 1.7 million leader changes, 904,000 crashes and 101,000 damaged disks. |

On e0d51f1, `make replay-matrix` gave the same roots under Python 3.11.7, 3.12.1 and 3.13.0, each with numpy 2.1.0 and with
2.4.6 or 2.6.0, and six hash seeds.
