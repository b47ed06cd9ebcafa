# The re-solve while validators fail

## Problem

With the next ten leaders faulty, crashes cost little, but withholding, pausing and censoring leaders made a re-solve
take 5.5 to 10.3 s against a target of 6 s. A newly silent site cost 4 s.

## Method

On a shared machine a healthy round varied between 60 and 650 ms, and the deterministic simulator has no CPU cost and
no real site client. `tests/simulator/timing` therefore runs the real `Node`, `SiteClient` and Byzantine modes in
virtual time, with a cost per message, execution and sync. Before any fix it showed the same sequence of events as a
trace of real processes. It has 31 validators and 93 sites, and a solve has at least 12 rounds. Its costs were raised
once, so its figures come in two series: a healthy solve takes 0.67 s in A, and 1.4 s in B. Each is one to four seeds.

## Changes, each with its own gain

| Cause | Change | Model, seconds |
| --- | --- | --- |
| Each stalling leader cost the full timeout, 4 to 7 allowances. | A leader that takes over during a solve gets two allowances for its first round. | A: pausing 4.1 to 2.3, `withhold` 5.1 to 3.2 |
| Each censor got three new blocks. | Its successors inherit the count, and get one. | A: `censor` 4.0 to 2.05; 36 to 18 rounds |
| A site left a late relay after four rounds, and a third of its next relays were faulty too. | After two rounds, and after one for the next f. | A: `withhold` 3.3 to 2.85, and in the next solve 1.6 to 0.8; `pause` 1.6 to 1.4 |
| Validators that got no votes from the withholders asked them for certificates, and lagged 300 to 700 ms. They then complained, and the colluders seconded that. | Votes show who is ahead; the first request goes to the latest voters; certificates are forwarded for 20 s; a new term forgets pending batch requests. | B: `withhold` 5.1 to 4.2 |
| Ten leaders in a row cost ten short timeouts. | Once a reachable leader is removed, only one term in `isqrt(f)` is tried, drawn by a hash of solve and term. | B: `withhold` 4.2 to 3.4, pausing 3.95 to 3.2, `censor` 3.1 to 2.6 |
| The grace period was 4 s, although changing relay and removing a censor count rounds. | 2 s and 16 rounds; 4 s in a cold solve and after a stall. | A silent site: 4.1 (A) to 2.2 (B, 13 validators) |
| With more than half of the bids behind faulty relays, a round waited 2 s. | A quarter of the bids ends the window after 500 ms more, and a follower closes a round with f + 1 votes. | No change in the model; real traces show the 500 ms |

The draw helps against any fixed set of faulty validators. An adversary that picks its ten anew for each solve, from
the public draw, gets ten short timeouts and twenty skipped terms of about 30 ms each.

## Real processes

400 sites and 31 validators on an otherwise idle 32-vCPU machine, seed 7, at least 12 rounds, the fault starting in
round 3 (a censor before round 1, for 5 sites). Three alternating runs per commit, in seconds. The two comparisons ran
on different machines, and the first includes others' changes to the round.

| Next ten leaders | 5626d03 | a7c0266 (first three changes) | 31f675e | 3508771 (fetching, draw) |
| --- | --- | --- | --- | --- |
| Healthy | 1.5 to 1.9 | 1.5 to 1.8 | 1.1 to 1.2 | 1.0 to 1.2 |
| `delay` | 3.1 to 3.4 | 2.7 to 2.9 | 2.3 to 2.5 | 2.2 |
| `censor` | 7.9 to 9.5 | 4.0 to 4.5 | 3.0 to 3.3 | 2.0 to 2.7 |
| `withhold` | 8.8 to 10.3 | 6.1 to 6.9 | 3.3 to 3.8 | 2.0 to 2.3 |
| `pause` on proposing | 5.5 to 7.0 | 4.6 to 8.1 | 2.8 to 3.3 | 2.1 to 3.1 |

## Wrong guesses

- **Probation for every new leader** let two MAC-splitting relays remove the first, undisturbed one. It now starts
  only with a change of leader during a solve.
- **Probation for eight punctual blocks** lost an honest leader every one to three blocks with 2,000 sites: one
  follower was a block behind, and ten colluders made that f + 1. It now ends with the first round. The model's times
  did not change, since its faulty leaders fail at once; one that stalls its second round gets the full timeout.
- **The CPU throttle** was suspected of stalling honest leaders, which serve the batches that relays withhold. Traces
  with 400 sites showed no pause. With 4,000 the same checks exceed the burst, so they now count as the follower's own
  work, at most 512 entries per step.
- **One block for a censor's successor** let a faulty relay evict its reported batch at each honest leader just before
  the proposal. A model's review found that. The leader now keeps reported batches outside the relay's quota.
- **`delay` seemed to cost 200 ms a round** in the model. The adversary had set no timer, overslept and was removed.
  Corrected, it keeps its term.

## Not built

- **A fixed jump** over the leaders after two failures would only move the worst set from "the next ten" to another.
- **Judging a leader from the time at which a follower holds all bids**, in every solve. Relays that send late to the
  leader alone could then remove every honest one. A faulty leader can always take what an honest one may need: 1.25
  windows and an allowance, 150 ms against 65 ms. Long solves now have such a rule; see below.
- **Echoing proposals** to validators that a leader leaves out. Such a leader stays in office, since only f can
  complain. Its victims fetch each block, and the solve takes 2.4 s in series B (`withhold-steady`).
- **Rejecting a censor's proposal at once** saves a round per censor, but a batch that no leader can fetch would then
  stop all blocks.

## Long solves

On separate machines with 20 ms round trips and 20 Mbit/s, 200 forced rounds under `mix` failed after 173 rounds in
60 s. Healthy they took 32 s. On the LAN they took 26.5 s, against 16.6 s with ten validators down. Separately, a leader
could commit every bid four rounds late and keep its term.

| Cause | Change |
| --- | --- |
| The pacemaker's clock starts at 1.25 windows, and an allowance is twice a block's real cost. A leader could use both in every round. | **Pace** (`consensus/pace.py`). From round 32, a round's excess over 1.25 times the best pace of the last f + 1 leaders adds up. |
| A relay that sends just before the window ends cost as much as the slow leader, under any leader. | **Short window** (`collection.py`). From round 32, once the waits have used their budget. |
| Censorship takes five blocks to show. | **Postponement** (`postponement.py`). Four rounds of 16 that omit timely bids of more than f relays. |

Each change's own gain, from `python -m tests.simulator.timing --validators 10 --rounds 200 --solves 1 --latency-ms 10`
with the others disabled. Seconds of virtual time, seed 0; a healthy solve takes 28.7 s.

| Next three leaders | Before | Pace | Short window | Postponement | All |
| --- | --- | --- | --- | --- | --- |
| `delay` | Fails at 60 | 49.8 | 53.0 | | 41.1 |
| `mix` | 46.5 | 43.4 | 36.9 | | 36.9 |
| `delay-relay`, which leads promptly | 45.9 | 45.5 | 37.6 | | 37.2 |
| `withhold-steady` | 44.5 | 35.9 | 43.4 | | 35.3 |
| `delay-pulsing`, which aims at the pace rule | 43.2 | | | | 39.2, with 7 terms instead of 3 |
| `postpone`: all bids | 38.8 | | | 29.6 | |
| `postpone-some`: another f relays in each round | 59.8, in 296 rounds | | | 30.1, in 206 rounds | |

With 31 validators a healthy solve takes 33.4 s in the model. With all changes `mix` takes 45.1 s (before: 52.2), `delay`
48.3 s (before: fails), `withhold-steady` 46.4 s, and `delay-pulsing` 45.8 s, in which it ends two honest terms. The `delay` mode reads
the new account too, so that it still leads as slowly as it may; `delay-greedy` ignores it, as the mode did before.

Real processes under `benchmarks/link_model` with `LINK=20,20`: 13 validators, 160 sites, 200 rounds, `mix`, on a 32-vCPU
machine that had a load average of 16 to 32. All schedules passed the oracle.

| Seed | 2a25054: healthy, `mix` | 7bc529b: healthy, `mix` |
| --- | --- | --- |
| 22 | 21.6 s, 46.3 s | 22.9 s, 41.4 s |
| 23 | 20.6 s, 47.3 s | 21.1 s, 35.9 s |
| 24 | 21.0 s, 39.8 s | 29.4 s, 46.5 s, at the highest load |

At full size, in one run each with the seed that had failed: `mix` took 49.3 s before and 46.6 s after, and ten `delay`
validators 45.0 s after, against 30 to 31 s healthy. So the link model on one machine did not reproduce the failure.

Honest leaders kept their terms in the model with machines that differ by a factor of 3, with the slowest one leading,
and when all costs tripled during a solve. With 12 of 80 sites answering 45 to 85 ms late in real processes, 24 solves of
37 to 50 rounds were within 0.003% of the optimal cost, and one honest leader was replaced.

### Wrong guesses

- **The pace rule in every solve** (2ede7e7, limited in 91723ac) would also remove `delay` from short solves. But one
  dishonest site and relay, with a MAC that fails only at the leader, then ended an honest term within ten rounds, and
  an existing test caught it. Two more tests failed because the round trip estimate starts at 0.
- **The slow leader was thought to be most of the loss.** Three slow relays under a prompt leader already cost 60%.
- **Starting after 20 s instead of round 32** left `delay` at 43.1 s instead of 41.6 s (from round 40, 7 validators), and would
  never act on a LAN.
- **Scaling the pace by the allowance** was rejected on paper: a leader can raise that by padding. The round trip followed
  the load just as well, at 100 and 51 ms against allowances of 580 and 335 ms.
- **Skipping the postponement check when a batch has left the pool** would have let a faulty relay disable it.

### Open

- In a long solve, faulty relays or slow sites can end honest terms, and again after 16 quick rounds. One honest follower
  and f colluders suffice, and a follower cannot see whom the leader waits for. Broadcast acknowledgements would show it,
  at n^2 messages per round.
- The first 31 rounds still take 2 to 2.3 times as long under `delay`, and slow relays add up to 40% to the later ones.
- A leader that is faulty before any honest pace is known is held only to the estimate, which padding can raise. That
  combination was not measured.
- A leader can still delay the bids of f relays, and of sites that rounds no longer await.

## Weaknesses of the safety review

| Weakness | Now |
| --- | --- |
| A leader could fill its term with idle blocks. | Followers reject more than twice the rate and burst, unless the market is due. |
| A site omitted at the end of a solve had no grace in the next. | Being heard at any time in a solve earns it. A site that fails during a solve thus delays two. |
| False rejoins pass the lead to a faulty validator. | They still can: a lost disk cannot be told from a lie, and a stricter limit would keep honest validators from voting. A leader is now skipped after its second failure in a row, for 2 to 16 turns. The memory is lost at a restart. |
| The simulator measured memory every 500th step. | Known containers are measured at every step; the walk for new ones stays. |
| `BatchSpammer` seldom met a seed's last solve. | It sends a burst just before it. |

The simulator's profile is flat: `Node.step` is 65% of a seed, and executing blocks 24%. Sharing executions between
nodes would save a part of that, but hide a nondeterministic market, so a seed still costs 0.8 s with 4 validators.

The timeouts and accounts of this page were later merged into one budget; see [down-validators.md](down-validators.md).
