# Fault campaigns on real processes

The deterministic simulator has no CPU cost, no sockets and rarely 31 validators. The campaigns run the real
processes under each fault, and a checker that shares no code with them judges what clients saw
(`tests/promises/README.md`). No run broke a safety check. Every defect was one of progress or of resources, and the
worst did not show with 7 validators.

All times are single runs with 400 sites, 31 validators and `--min-rounds 20`, on a 32-core virtual machine that
other jobs kept at a load of 18 to 48. Solves without a fault took 1.3 to 5.1 s there. Compare them only roughly.

## What broke

**Ten withholding validators stopped the district.** They sent their votes to 11 honest peers and ignored
fetches. The other 10 honest validators lacked a certificate for most views, and fetched each from the peers in
index order, so the ten consecutive faulty ones cost ten timeouts in a row. Honest leaders timed out meanwhile,
which doubled the timeouts, including that of fetching. A solve failed after 6 rounds and 86 s, having gone
through 41 terms. With 7 validators the same fault cost a second, since two timeouts fit into a term.

| Option | Result |
| --- | --- |
| Broadcast every certificate, as the paper does | Not built: 930 more messages per phase in every round without faults. |
| Vote even when the certificate already exists | Not built: a sync for each skipped vote, and no help for a validator that lacks the block. |
| Fetch in a secret order, pass over peers that have not answered, and forward new certificates for 3 s to a peer that fetched | Chosen; it costs nothing without faults. With 16 validators and 80 sites, 16.4 and 7.8 s became 4.4 and 7.6 s. At full size the solve takes 7 to 25 s. The parts were not timed separately. |

A warning that a validator had sent an invalid certificate first looked like a storage defect. It came from the
next step's forgers, which the retried solve had started early.

**Ten validators halted the district within their frame rate.** A greeting with false votes costs three signature
checks, and 1,000 frames a second were allowed. No block was finalized for 120 s. Likewise one site's schedule
reads took a solve from 1.9 to 11.3 s. A budget per message type would have to be kept right for every new message,
so the validator instead measures the thread's CPU time per frame (0.8 us per reading) and pauses a key that is
over its share. Wall time would have throttled honest peers on a busy machine. The two floods then gave solves of
6.6 and 2.6 s, beside 2.3 to 3.3 s under the lighter floods.

**One unrequested response took 600 MiB.** A 33 MiB frame of two-byte leaves decodes to eight million objects.
With 4 validators, a stream of them took a solve from 0.5 to 17 s. A frame over 2 MiB is now read only from a peer
that owes a response, and one of snapshot size only by a validator that is behind.

**A flood of batches was checked twice.** With the throttle it still took a solve to 31 s, because each signature
was checked again, outside the throttle, before the batch was reported as omitted. The second check now covers only
the entries that passed by MAC, and the solve took 5.0 to 5.9 s on a less busy machine.

**Peers that asked without reading filled the send buffers.** The flooded validators peaked at 512 MiB, which was
first blamed on large responses; after those were limited, the peak was 623 MiB. Each of ten send buffers was sized
for a snapshot. A peer's requests are now ignored while 2 MiB wait for it, which gave 256 MiB, against 131 MiB for
a validator without a flood.

**Colluding sites could restart closing once each.** The first adversary forged all its sites' bids at once, and one
failed publication check contained them all. Forging one bid per round exposes one site per check: about eleven
sites took a solve with 160 sites and 7 validators to 134 rounds. After the first failed check the market now
verifies every bid of that solve, which gave 36 rounds.

## Worst solve per fault

The next ten leaders are faulty unless the row says otherwise. The Byzantine modes ran with the fix of fetching.
The times of splits and of the kill include the 6 s without a quorum.

| Fault | Seconds | Fault | Seconds |
| --- | --- | --- | --- |
| `crash`, also at each phase | 4.7 | `equivocate` | 5.0 |
| `pause`, also at each phase | 11.9 | `withhold` | 24.8 |
| `partition` | 7.3 | `censor` | 15.0 |
| `split` 21/10 | 7.4 | `delay` | 10.2 |
| `wipe` | 3.9 | `forge` | 4.1 |
| `rollback` | 3.2 | `corrupt_tags` | 10.1 |
| `split` 20/11 and 15/16 | 11.7; a block 0.3 s after healing | Mixes | 16.2 |
| All 31 killed | 14.4; a block 5.9 s after the restart began | Three-hour halt | 3.3; a block 0.5 s after healing |

## What was still slow

- **Faulty leaders in a row each cost a timeout**, which is four times the allowance and so grows with the
  machine's load. In one run ten withholding leaders caused a gap of 12.5 s between blocks. That fails the
  `recovery` check, which applies its 10 s to every gap with an honest quorum, and not only to one after healing.
- **`delay` keeps its term** at 0.4 to 0.6 s a round, three to four times the pace without faults. Its relays
  stretch the collection window, the deadline adds a quarter, and the allowance 4.5 times the slowest step.
  A cold solve of 57 rounds took 33 s, before the exchange needed fewer. With `--min-rounds 200` it took
  51 s against 16 s, so a slower machine would miss the 60 s.
- **A relay that is cut off or paused can cost two rounds of 2 s.** The cause was not traced; 2 s is the collection window
  for when most awaited sites are silent.

## On separate machines

31 validators on 2-vCPU machines, and the sites on six more; `phases outages halts byzantine mixed`, at least 20 rounds a solve.

- **The two 2 s rounds** came from sites that had gathered on the relays that failed next; see
  [relay-failover.md](relay-failover.md).
- **The timeouts were twice as long as needed.** A validator's work was taken as three times its slowest step, which is
  execution. It is now one execution and two syncs.
- **A new leader closed the overdue round empty**, before its followers had acknowledged anything to it.
- **Two of the five validators that were wiped last had not filled in 2,400 blocks of history a minute after the run**
  (a3e2164). All twelve checks held, but the comparison of the replicas failed. The validator fetched every page from one peer,
  within that peer's budgets for it; it now asks another peer for each page.

Worst solve in seconds, one run each, before (a5b9180) and after (14afd5c) these and the other changes of that period. Both runs
passed every check.

| Fault | Before | After | Fault | Before | After |
| --- | --- | --- | --- | --- | --- |
| `crash` at each phase | 5.7 | 3.9 | `withhold` | 11.2 | 10.8 |
| `pause` at each phase | 11.5 | 7.1 | `censor` | 7.2 | 6.9 |
| `pause` | 8.4 | 3.2 | `delay` | 6.9 | 4.9 |
| `partition` | 8.1 | 3.7 | `corrupt_tags` | 5.6 | 9.1 |
| `split` 21/10 | 7.9 | 7.0 | `forge`, `equivocate` | 4.2 | 4.1 |
| `wipe`, `rollback` | 5.1 | 3.2 | Mixes | 7.8 | 6.2 |

Faults from outside, during solves of 100 rounds, on a3e2164: power loss on all 31 machines twice, and network partitions of
21/10, 20/11 and 15/16. All checks held, among them 446,720 receipts. The next block came at most 5.4 s after a partition began to heal, and
7.1 s after the restart began; how much of that is replay since the last snapshot was not measured.

## Gaps in the checker

A second reader compared the checker with each stated promise.

| Gap | Change |
| --- | --- |
| No campaign had lying sites, and nothing judged "rejected at commit" | `lying`, and the checks `admitted`, `caught` and `blameless` |
| A district that skipped its quarter-hourly solves would have passed | `rolling` |
| Each retry of an infeasible solve got 60 s of its own | It is timed from the first attempt |
| A receipt could take any time, as long as it came | 60 s, from when the entry is first in its signer's queue |

- **The receipt's limit cannot run from the reading's time.** After the three-hour halt each meter has 180 readings
  queued and saves one per block. The backlog took about two minutes, in which three solves were published. A real
  district's idle blocks are slower than the launcher's.
- **The first full-size `lying` run failed `signed` on 18 held rows** of five liars. The market had clipped them to the
  cap after three missed promises, which is the documented rule; the checker did not know it. Accepting any row
  that is nearer to 0 would have been simplest. The checker instead computes the cap from the readings on the ledger, and
  all 18 rows match it to the watt. With 48 sites the run had not reached a cap.
- **The district with `f + 1` equivocators once did not fork**, at a load of 50, with the fault starting in the middle of
  a solve. The cause was not traced. Starting it in an idle period made one run in 12 wait two minutes: the launcher
  waited for the validator on the other branch to catch up, and no block came to show it the fork. Starting it just
  before a solve, without that wait, forked in 22 of 22 runs within 14 s.

### Bills, and whether a cap was due

| Option | Verdict |
| --- | --- |
| Check only that an interval's payments sum to zero | Too weak: the balancing payment is defined as minus the rest, so a wrong bill still sums to zero. |
| Recompute every line | Not built. Losses, escrow and rulings would need a second copy of the reconciliation, and `gridquorum audit` replays them. |
| Recompute the lines that follow from the schedules and readings alone | Chosen. The first run, with 25 liars among 60 sites and a three-hour halt, matched in all 17 intervals. |

Only a site may read its bill, so the run ends with a read per site and interval, and the checker rebuilds the root from the
leaves. The verified bills also give each site's promises and deliveries, and which intervals were settled when a solve opened.
The cap now has one possible value instead of two, and needs three missed promises. Its expiry is not modelled, because any violation
prolongs it.

## The flood test had become weaker

To stop it failing when a solve was shorter than a flood's start-up, the flood was started earlier and given 5 s more
to lose a connection (486a967, ee4c2a9). The test of strictness was a mutant validator that stops reading on a bad frame
instead of closing the connection.

| Version of the test | The mutant |
| --- | --- |
| 7e87000 | Fails |
| With the earlier start and the wait | Passes: the flooder's own kernel gives up after 4 s, which counted as a refusal |
| Only a connection that is closed within 2 s counts, and both counts restart with the solve | Fails on three kinds |

Separately, since frames were compressed (8c16bc9) the flooder had closed each of its connections as a validator on the
first compressed frame. That counted as a refusal too, and cut the validators' floods into short pieces. With connections
that last, the solve under a flood of batches took 6.1 s instead of 2.6 s, though with lying sites in the second run.

## One site stalled the ledger between solves

With the whole district on two cores, `floods` failed in 2 of 2 runs: a site's subscriptions and reads kept blocks away
for up to 44 s, always between solves. There the clients share half a core more, and that budget was charged in CPU time
but refilled in wall time. A validator that got under half a core could never use it up, so it never paused the flooder,
and handled a whole buffer of frames without returning to its event loop. The keys that may read blocks have no such
budget, and had the same effect at any speed.

The budget is now charged in wall time, and after every 10 ms of this work reading pauses for one iteration of the loop.
With both changes the run had no stall of 1 s, and took 38 s instead of 132 s; they were not timed apart. The keys that
may read blocks can still take a validator's spare CPU time between solves, and no campaign floods with them.

## The last check

A sweep of 70,800 simulator seeds with 4 validators, shortly before the last changes, failed on eight. Sweeps of 1,500
had found none of them. None was a fork or a lost entry.

| Seeds | Failure | Fix |
| --- | --- | --- |
| 5 | A relay recorded each batch until the next finalized block, even one of only bids, so the record grew during a halt | It records only the batches that count against its window (06d9bc7) |
| 1 | After one lost or stale answer from each honest peer, a peer that sent one block per 1.8 s stayed the only source of history, because each block counted as progress | Only a full page or a closed gap counts (0fedd95), and likewise when catching up (bd9da01) |
| 2 | A validator that lost its disk repeatedly, five times in the traced seed, had used its budget of rejoins and waited for its vote | The burst is 8 instead of 4 (1e54221). That moves the limit and does not remove it; a liar can now end 8 terms at once. |

The first guess for the last was that a voting floor had been announced before it was durable, since two rejoins came
without a warning. They were rollbacks to a copy that had no floor.

| Commit | Run, on separate machines | Result |
| --- | --- | --- |
| 76576bb | All campaigns but `lying` | Passed; the slowest solve with a quorum took 4.9 s |
| 748cc6c, before a rebase | `lying floods` | Passed once the checker knew the cap; 6.8 s |
| d99bcc5 | Network partitions and two power losses | Passed; a block 1.9 s after healing, and 4.5 and 6.7 s after the restarts |
| 6a42cd1 | 101,000 simulator seeds; all campaigns but `lying`; `lying` | Passed |
| feeaa80 | All campaigns in one district; network partitions and two power losses | Passed; 6.8 s, and 21.5 s under a flood |
| f7bd474 | `outages halts lying`; 1,000 simulator seeds | Passed |
| e0d51f1 | `phases outages halts`; `byzantine mixed lying floods` with 10 ms of added round trip; network partitions and two power losses | Passed, with `billed` and `repaid`; the tables below |

On one overloaded machine (20 of 32 vCPUs, at a load of 33 to 65), all campaigns of e0d51f1 passed in one district. Solves took 7 to 30 s.

- **A flood of batches is the slowest case, and varies most**: 4.0 s without lying sites, and 6.1 and 21.5 s with them.
  The last had 59 rounds, and its cause was not traced. At e0d51f1 it took 7.4 s.
- **A restart after power loss takes 4.1 to 7.0 s of the 10 allowed**, against 1.6 to 3.0 s after SIGKILL. It includes
  starting the worker's interpreter, and its solves were longer; the parts were not timed.
- **Ten paused leaders once stalled the ledger for 6.7 s**, in a run's second solve, which took 10.7 s. In the three other
  runs that step came twelfth and took 3.1 to 3.9 s. The cause was not traced.

## Changes to other checks, b15d748 to e0d51f1

A reader who wrote none of them compared every changed test, the soak's verdict and the Byzantine modes with their earlier versions.

| Change | Judgement |
| --- | --- |
| `delay` also holds back to the pace of a long solve | A different adversary, so the earlier "200 rounds, mix" is not comparable. The earlier one, `delay-greedy`, runs only in virtual time. |
| A liar with a flat load and no feeder was expected to be named, and now only to have its money held | Less strict, because the rule changed (fcb6ecc): those readings also fit an honest site. |
| Several tests of a real shortage or higher draw now send a solve request first | The rule changed: without one, the retry holds the site at its last row. New tests cover that case. |
| `tests.simulator.timing` prints a failed check and exits 0 | Less strict. It is a measuring tool. |
| The simulator draws long solves, and has two more adversaries | Every seed is a new schedule, so earlier sweeps do not cover this code. |
| The oracle has two more solver attempts | As strict: they accept no larger error than the last one did. |
| The soak limits `wrong_solve` rejections by the number of pauses | Stricter. |

## The results for release 0.1.0

Three runs of commit e0d51f1, with 400 sites, passed every check. The 31 validators had a 2-vCPU AMD EPYC virtual machine each,
and the sites four with 8 vCPUs. Such machines differ in speed by up to a factor of 2.

| Campaigns | Round trip | Solves | Receipts | Billed intervals |
| --- | --- | --- | --- | --- |
| `phases outages halts` | 3 ms | 22 | 288,538 | 14 |
| `byzantine mixed lying floods` | 13 ms | 50 | 736,421 | 32 |
| `none --solves 16 --min-rounds 100`, with network partitions of 21/10, 20/11 and 15/16, and power losses | 3 ms | 16 | 683,512 | 7 |

| Fault of the next ten leaders, at 3 ms | Slowest solve, s | Fault of the next ten leaders, at 13 ms | Slowest solve, s |
| --- | --- | --- | --- |
| `crash`, also at each phase | 2.8 | `equivocate`, `withhold`, `censor`, `forge` | 4.7 |
| `pause`, also at each phase | 4.3 | `delay`, `corrupt_tags` | 6.7 |
| `partition`, `split` 21/10 | 3.2 | Mixes | 6.4 |
| `wipe`, `rollback` | 2.5 | Mixes, with up to 50 lying sites | 15.2 |

The slowest of these solves had 80 rounds, and the others 21 to 44. Apart from the halts below, no solve or entry waited over 3.0 s for a block.

The floods ran with 50 sites lying and ten validators down. Validators' requests took a solve to 8.2 s, their
batches to 7.4 s, and the other kinds to at most 5.9 s. A validator's memory peaked at 355 MiB.

| Halt | Seconds from healing or restart to the next block |
| --- | --- |
| `split` 20/11 and 15/16, for 6 s | 0.3 and 0.2 |
| Three simulated hours | 0.8 |
| SIGKILL of all validators | 2.1 |
| Network partitions of 20/11 and 15/16, for 20 s | 1.3 and 1.0 |
| Power loss on all 31 machines, twice | 4.7 and 4.1 |

All seven campaigns in one district also passed on one machine, on 20 vCPUs that other jobs shared: 71 solves and 1,033,328 receipts.
There the slowest solve took 30.4 s, and the longest wait for a block with an honest quorum 7.1 s.

`python -m tests.simulator --validators N --seeds 0:COUNT` passes 90,000 seeds with 4 validators, 9,000 with 7 and
1,000 with 31, and 1,000 with `--handover`. Each of the first three has at least 50 views under faults. They take about
38 CPU hours.

## A share per key is no limit on forty keys

Each client's key could take 5% of a core, and the floods used one key. With the owner keys of 40 sites that read the schedule in a loop, two of
three running validators were so busy that 31 s passed between two blocks, and the campaign never finished. The promises allow that many liars.

| Option | Verdict |
| --- | --- |
| Queue the reads, and serve them under one budget | Not built. Subscriptions and refused entries would still have had a share per key. |
| A smaller share per key | Not built. A bid per round is 0.4% of a core at 400 sites, and 3% in a district whose rounds take 5 ms. |
| **An allowance per key and block, and one budget for everything beyond it** | A site's bid is always within its allowance, so no flood pauses it. |

With 48 sites and 3 of 4 validators, a solve of 20 rounds now takes 1.1 to 1.2 s under the reads or subscriptions of 40 keys, and 0.3 s without. The
rest is their allowances, 0.5 ms per key and block. The special cases for idle time and for auditors went away with the old rule.

My first reproduction was wrong. It stalled under the flood of entries, with the fix too, and I took that for the same fault. There the ledger went on, and
rejected up to 2,500 bids per block; the launcher was waiting for it to become idle before it skipped to the next solve.
