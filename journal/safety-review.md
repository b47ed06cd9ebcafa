# Safety review

Four reviews, each by a model that wrote none of the logic that it reviewed. They read consensus, recovery, sync,
epochs, the log and the market against the invariants. They found no fork, no loss of acknowledged data, and no way to
flag an honest site. That is the result of reading, not a proof. The first two reviews made their own fixes.

## First review

Each finding has a test that failed before its fix. The figures are from the 6-site district of `tests/market`.

| Finding | Effect | Fix |
| --- | --- | --- |
| Sync decided from a response's first block that it jumps ahead, and then filtered out blocks of later epochs. Invented blocks around a real, old checkpoint passed. | One peer moved a validator's tip from height 58 back to 18. Without a gap in its history, the validator would execute the ledger again from that checkpoint. | Keep a prefix, so the first block is verified. |
| The exchange held a site after 6 missed rounds, but the grace period covered it only after 12. The existing test used a cold solve, which takes 16 rounds. | A warm solve published the round-1 bid of an omitted site in round 11: its row was 99 kW off, and the price error 0.0176 instead of 0.0019. | A site is unheard after 6 rounds. |
| The grace period of 4 s allowed for block time that is 2 s ahead, but it can also be 2 s behind. | One block used it up, and the omitted site was held. | It also lasts 16 rounds, up to twice `grace_ms`. |
| A halt used up the grace period, and one of 30 to 60 s forced closing in the next round. | Sites that reconnected late were held; after a long halt, one round late was enough. | A halt restarts the period, or the solve if no whole period fits. |

With the grid missing for 12 of every 30 rounds (`benchmarks.rounds`, the districts of `stale-values.md`), the
market's fixes together raise an outage solve from 40/43 rounds to 47/48, and lower the worst lost opportunity from
0.47% to 0.18%. With 20% of bids lost, rounds change by at most one. A site that answers only every 7 to 12 rounds
can now make rounds wait during the grace period; that cost was not measured.

Rejected: counting at most 250 ms of each block towards the period. With most sites silent a round takes 2 s, so
the period would have lasted until forced closing.

Its open findings, and what became of them, are in `fault-tail.md`.

## Second review

It followed the work on speed: prediction, vouching, compression, short timeouts and power-of-two steps. Each finding
has a test that failed before its fix.

| Finding | Effect | Fix |
| --- | --- | --- |
| Any member could read a relay's byte count after compression. | A site could confirm a guess of another's bid: 115 bytes for a right one, 919 for a wrong one. | Report bytes before compression. |
| A relay could evict its reported batch at a censor's successor. | One faulty validator removed each honest leader after one block. | The leader keeps it outside that relay's quota. |
| Faulty relays showed each validator other spam, and reported all of it. | An honest leader's blocks had 1,024 spam batches and no bid. | Batches beyond a relay's quota come last. |
| Under overload a relay's queue was first in, first out. | 8 keys within their rate delayed an honest bid by 3.5 s, and rising. | Fair queueing by bytes; the bid leaves within 100 ms. |
| A leader could delay all bids by 4 rounds, and closing went on without them. | It published 0.035 per kWh instead of 0.223. | See "Delayed bids". |
| A retry held sites with a risen draw beside a violator, and an unproven suspect counted as one. | A real rise in demand was held, where the solve should have failed. | Only proven violators count. |
| Timeouts followed the execution time, which a leader could raise. | It kept its term with timeouts of 10 s; 30 rounds took 39 s. | See "Padded blocks". |

### Delayed bids

The censorship check needs five blocks, so a leader may commit any bid four rounds late for its whole term. The
benchmarks had only made a minority late. A missing site is assumed to follow its request, so in a round without bids
the assumed vectors balance. Closing then began 280 kW from balance, and shrank the steps five times per answer.

The search used the real planners of `benchmarks.rounds`, 4 districts of 20 to 40 sites, and 72 drift solves in which
all bids are late once, in bursts or always. Percentages are the worst lost opportunity.

| Rule | 72 solves | Mean rounds |
| --- | --- | --- |
| Before | 1.13%; 7.3% in the solve that showed the fault, which followed a delayed roll | 18.8 |
| Convergence is judged by the accepted vectors' imbalance | 1.02% | 21.5 |
| **And a level is lowered only when half of the steps have answered it** | 0.07% | 25.8 |

Solves without late bids are unchanged. With 10% of the sites and the energy centre late, the median warm solve of 4
districts went from 14 to 16 rounds, and the longest from 30 to 37; in those of the manual, from 16/22 to 18/31.
Delaying the largest sites that stay below half of
the steps, or all small ones, reached 0.30% in 96 solves. The second rule ends in the last quarter of the timeout, since
it makes closing up to five times as long.

Not built: replacing a leader as soon as batches of more than f relays are reported. One of those relays is honest, but
late acknowledgements under overload look the same, and a delay of one round would remain.

Such a leader then kept its term. In 144 solves of 12 to 60 sites with bids 2 or 4 rounds late, all were published
within 0.08% of the optimal cost, but took up to 232 rounds. The lost opportunity was below 1%, except for 2.8% in one
cold solve. It is now replaced; see "Long solves" in `fault-tail.md`.

### Padded blocks

Most entries execute in about 20 us, but evidence and membership approvals check signatures. At 400 sites a block of
8,000 copies of one such entry took 0.6 to 1.0 s, and copies pass authentication from the cache. Forged approvals of
400 meter services took 3.2 s, because followers executed a proposal before anyone had vouched for it. That time was
the follower's "own work", so each block could be half as slow again as the one before.

| Change | Test in `test_costly_blocks.py`, virtual time | Before | After |
| --- | --- | --- | --- |
| Execution counts only for the weight of an honest block | A leader pads 30 rounds | 39 s, in office | 2.8 s, replaced |
| Such an entry weighs 16 in a relay's budget | A relay sends them at its full rate | The honest leader is replaced | It stays |
| A batch with a forged entry other than a bid is dropped | A leader proposes one | Executed | Never executed |

Rejected: refusing a key's further entries after an invalid one in the block. Anyone can replay an owner's old
approval, and would thereby block its new one.

### From the long sweeps

2,200 seeds with 4 validators passed during the review. Runs of tens of thousands then found three rare faults.

| Finding | Fix |
| --- | --- |
| A relay recorded every batch until the next block, without bound during a halt. | It records only those that use its window. |
| Once one request to each honest peer was lost, a peer that trickled blocks stayed the backfill's only source. Catching up had the same fault, at 4 blocks per second. | Only a full page, or reaching the end, counts as a peer's progress. |
| After five disk faults in 15 s, the peers refused to end the term for the fifth rejoin. | The burst is 8 instead of 4. That moves the limit and does not remove it, and liars get the same burst. |

## Third review

It read every later change to `consensus`, `validator`, `storage` and `market`, from b15d748 to e0d51f1: the pace of
long solves, postponed bids, defaulters, pauses in closing, the check meter's test, the allocator and the backfill's
pacing. None of them changes a voting rule, the order of sync and send, or the verification of fetched blocks. The
market still uses only integers and modifies no state in place. The findings come from reading, except the allocator's.

| Finding | Effect | Result |
| --- | --- | --- |
| After 27 paused rounds, a site that had missed 4 rounds was contained, also within the grace period. | A leader could freeze a large honest site without reaching the censorship threshold. | Fixed in ed679fd, with a test: a pause contains no site within that period. |
| A feeder's sample of several intervals was compared with the district's last one. | From three intervals on, a false check meter counted as ruled out. | Fixed in ed679fd. |
| `M_ARENA_MAX` was set after the event loop's resolver threads had started. glibc hands out existing arenas in turn. | With peers dialed by name, a worker thread got its own arena in 4 of 4 trials, and `malloc_trim` does not shrink its top. The soak dials addresses, so it could not show that. | Fixed in b2fde42. Set first, 8 of 8 trials used the main arena. |
| A batch's arrival could precede its round's opening, since a step reads the clock once. | A window of zero or negative length, which is a divisor. | Fixed in 7a53a2e. |
| The pace rule lets a site and a relay oust an honest leader, which an invariant forbids. | Only from round 32 on, and it costs only time. | Open, and stated in `docs/protocol.md`. |
| The rule for defaulters assumed that an agent asks for a re-solve at every change. The live agent ignores changes of its forecast beyond the next interval. | See "Open". | Open, and stated in `docs/threat-model.md` and the site guide. |

A wrong guess: fixing the prices at closing's first pause seemed to let a leader choose them. The test omitted the
grid connection and the energy centre for the first 4 rounds of closing, with the planners of `benchmarks.rounds`.

| Closing begins | Solves | Worst lost opportunity without the rule | With it |
| --- | --- | --- | --- |
| At convergence | 55, in 11 districts | 0.046% | 0.071% |
| By force, in round 8 | 35, in 7 districts | 37% | 37% |

With forced closing the rule made single solves worse, at most from 1.3% to 4.9%, but the early closing itself costs
far more. Real closing is forced only from round 60, or after 30 s.

## Fourth review

It covered what 0.2.0 changes: effects and workers, the leader monitor, upgrades, clocks, the columnar archive, active sets,
feeder zones, credit and corrections. Reading found no fork, early vote, lost data or entry that makes execution raise.

No test combined the market's new parts, so `tests/fuzz/test_changing_terms.py` now does, on two replicas of which one restarts
from every checkpoint. 272 seeds raised nothing and agreed on every block; the last 72 had corrections. 30 more ran with every
NumPy operation shadowed in floating point. They overflowed only where that is intended: in the low words of a wide vector, and
in convexity products that are then computed again exactly.

| Finding | Effect | Fix |
| --- | --- | --- |
| In a real shortage, the retry at the metered ranges publishes a row that an honest site signs and cannot follow: 377 and 673 kW below a hospital's need, as in 0.1.0. | Its log blamed the connection limit, and its status was clean. | Both name the trading range. The row stays: without the retry, any site with credit could fail every solve. |
| A campaign postponed all events while a wiped validator recovered, but sites start their own attacks in the planned solve. | After a long halt the promise check took five solves of an attacker for honest, and reported 60 violations. | Only validator faults are postponed. An attack now counts from the block that starts it, since the launcher once recorded one 121 ms after its first bid. |
| The simulator's vote checker compared block times with the district clock, which is under test. | A district clock that runs ahead would have passed it. | It also checks the physical clocks, and a planted lead of 5 s is caught. |
| The relay's tests compared sets once entries of different keys could overtake each other. | Nothing checked that one meter's readings stay in order. | A test does. |
| Campaigns force 20 rounds by default, and forced rounds ask every site. | No default campaign runs an active round. | Large districts were also checked with `--min-rounds 0`. |

After a halt of three hours, the backlog of readings opened 13 drift solves in a row at 24 sites. Each planned real drift, but a
solve narrows the relays' windows, so the backlog drains more slowly than it could.

## Fifth review

It read the rewritten hot path, from a6c08b2 to 5128adf: the kernels with their compiler and cache, the entry scanner,
admission, the exchange, readings, shared signature checks, the tags of finalize votes, the order of sync and send, reserved log
frames, packed rejections, the client throttle and the redial windows. It did not read the changes to settlement, credit, drift,
corrections, the site agent and its solver, the meter gateway or the simulation. It ran no network split: the redial windows are 0
below 1,000 sites, which was only read.

| Finding | Effect | Fix |
| --- | --- | --- |
| A follower executes a proposal before its batches are vouched for, and the market now used `forged_indexes` to index an array. | One faulty leader could stop every other validator with an `IndexError`, by naming a batch with an index beyond the block's entries. | Execution ignores an index beyond its batch. Such a batch is still never authentic, so it gets no vote. |
| The client throttle charged excess time by the wall clock, without a limit. | A 30 s stop of the validator during one such frame paused and refused that key for 300 s, and each key that next exceeded its allowance too. | A frame is charged at most 0.1 s of wall time, or else its CPU time. |

Numba marks signed addition, subtraction and multiplication as `nsw`, and LLVM leaves a shift by 64 or more undefined. An overflow
in a kernel could therefore differ between processors. A temporary build made the validators' kernels abort on each of these and on
any index out of bounds; a planted overflow and a planted index did abort it. It passed 482 tests of the market, the entry table and
the fuzzers. It also ran 53,550 blocks in 595 districts with extreme parameters, connections up to `MAX_POWER_W`, and hostile, late,
repeated and unsigned bids. Nothing aborted or raised. A fifth of those blocks ran again on three threads, with equal state roots.

## Open

- Keys beyond their allowance share one queue at a validator, so many hostile keys can make its pauses long. An honest site joins that
  queue only after using 10 ms there at once, and has its standbys. No way to force that on a site was found, and it was not measured.
- In a long solve, faulty relays or slow sites can have honest leaders replaced, repeatedly.
- An honest live site whose forecast has changed for later hours can count as a defaulter. The retry of an infeasible
  solve then publishes its old row, marked as held, and only the next solve reports the shortage. A liar avoids the
  rule by asking for a re-solve.
- One proven violator still lets the retry of an infeasible solve hold honest sites whose draw has risen.
- One padded block can still stall the followers for about a second before its leader is replaced.
- Faulty relays that get spam reported make an honest leader fetch and serve full blocks. The cost on real links was
  not measured. Counting reports per validator would not help: 11 large batches fill a block.
- After the grace period, or for up to 6 rounds within it, only the censorship check protects a site.
- Each validator can end 8 terms at once, and then one per 10 minutes, by claiming to have rejoined. An honest one
  that loses its disk more often waits that long for its vote.

## Wrong guesses

- An array that declares 2^32 - 1 items does not make msgspec allocate them: 0.19, 0.21, 0.22 and 0.23 all refuse it
  as truncated.
- A zstd frame of fewer than 4 bytes of content does not break the joining of planes.
- Reordering a fallback and a change of bounds does not fine a site, since a fallback is checked against the card.
- A proposal is executed before its time is checked, but that crashes nothing: 13,000 blocks with times up to 2^60 and
  forged joins, exits, services and readings raised no exception.
- The shifts that replaced the products with steps cannot overflow. The tightest is a site's saving, at 2^62.6.
- The cache of verified entries is keyed by a digest of the key, the signature and the payload, so it admits nothing new.

## Changes to failing tests

| Change | Verdict | Evidence |
| --- | --- | --- |
| The checker evaluates nullifications at each vote | As strict | It uses the same signers as the check of notarizations. The planted skipping of views is still caught. |
| A restored backup cancels a wipe's forgotten terms | As strict | Only if no vote above the floor is missing. The planted vote from an empty disk is still caught. |
| A Byzantine validator may refuse an honest message | As strict | The rule still holds between honest validators. |
| The planted restart bugs blind only the guard | As strict | Both are caught by the rule that they break. |
| No quorum of clocks an hour ahead | Acceptable | That needs more than f faults, and up to a quorum less one is still drawn. The halt is now in `docs/promises.md`. |
| Rarer `BatchSpammer` bursts | The scripted test is as strict; seeds are weaker | Undoing either fix that it guards fails the scripted test. Seeds get bursts at 2, 4, 12 and 44 s, so their last solve seldom meets one. With the old rate, 40 of 40 seeds pass at n = 4, so the change hid no failure there. |
| The first repayment may be 1/12 short | As strict as its purpose needs | That is one of the step's 12 minutes. The second share keeps its 2%, and the account must now equal the sum of both. |

The seeds excuse every rollback that the boot check misses, whether or not a peer could have shown it. With that check
disabled `test_seeds.py` passes, and one test of `test_restarts.py` fails.
