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
- **Judging a leader from the time at which a follower holds all bids** would remove `delay`. But relays that send
  late to the leader alone could then remove every honest one. A faulty leader can always take what an honest one may
  need: 1.25 windows and an allowance, 150 ms against 65 ms. **So 200 forced rounds under `delay` take about 30 s, and
  miss the 20 s.** A shorter window with a budget for extensions was estimated to gain a fifth, and would make slow
  honest sites late.
- **Echoing proposals** to validators that a leader leaves out. Such a leader stays in office, since only f can
  complain. Its victims fetch each block, and the solve takes 2.4 s in series B (`withhold-steady`).
- **Rejecting a censor's proposal at once** saves a round per censor, but a batch that no leader can fetch would then
  stop all blocks.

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
