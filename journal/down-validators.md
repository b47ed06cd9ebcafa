# Validators that are down, and one lateness budget

## Problem

Ten paused validators made a re-solve take 6.8 s on a LAN, and 23 s with a 20 ms round trip and 2% loss. A site's
`_confirm_row` was suspected, but it has no timeout. A trace in `tests.simulator.timing`, extended with loss and a cost per
site, showed four other causes:

| Cause | Model, LAN | With loss |
| --- | --- | --- |
| The paused leader got a full timeout. | 0.5 s | 0.6 s |
| Each of the next nine terms took a complaint and then a vote. | 0.26 s | 0.75 s |
| A site left a paused relay after two missed rounds, and its next relay was paused in a third of the cases. Each such round waited for its whole window, and ten standbys pushed each request. | 4 rounds | Up to the end |
| With exactly a quorum alive, one lost segment kept a batch from its acknowledgements, or made the honest leader late. | | 9 more terms, 5 more rounds |

## Changes

The model's seconds until every row binds, with ten paused validators, seed 0. One seed's noise is about 0.15 s on the LAN
and 0.7 s with loss. Each row includes those above it.

| Change | Commit | LAN | 20 ms, 2% loss |
| --- | --- | --- | --- |
| Before | eff0f1c | 2.79 | 8.77 |
| A site tells each standby whom it prefers. The one whose preferred validators are all down acts as the relay. | d173e80 | 2.69 | 8.25 |
| A complaint covers all terms that would fail at once. Silence counts after 200 ms and an allowance. | 20dafd3 | 2.26 | 7.89 |
| One budget. With f validators down the others are honest: four allowances, and no acknowledgements. | 648cd4a | 2.27 | 6.08 |
| All later changes | db68507 | 2.11 | 6.56 |
| Healthy | db68507 | 1.45 | 3.85 |

A standby that lies about acting gains one copy of a bid, since the relay gets it too. That is why this does not repeat
the race that [relay-failover.md](relay-failover.md) rejected.

| Model, before and after | 400 sites | The costs of 4,000 sites, all rounds full |
| --- | --- | --- |
| Healthy | 1.53, 1.45 | 11.0, 10.8 |
| `pause` | 2.79, 2.11 | 15.6, 11.5 |
| `pause-leading` | 3.13, 2.68 | |
| `withhold` | 3.38, 2.98 | 23.3, 18.1 |
| `censor` | 2.55, 2.54 | |
| `delay` | 2.56, 2.54 | |
| `mix` | 2.77, **3.54** | 18.4, 16.1 |

`mix` got worse in this seed, because its `delay` leader is now removed in round 6, and the solve pays for both that leader and
its nine successors.

## Real processes

`python -m benchmarks.resolve --faults MODE --every-solve --seed 41` with 400 sites and 31 validators, on an otherwise idle 32-vCPU
AMD EPYC virtual machine. Three alternating runs; all schedules passed the central check. Seconds:

| | eff0f1c | 9b891db (the first three changes) |
| --- | --- | --- |
| `pause`, median of four | 2.13, 2.33, 1.69 | 1.45, 1.14, 1.09 |
| `pause`, slowest | 6.30, 7.66, 1.98 | **7.18**, 1.61, **4.18** |
| `mix`, median of seven | 1.16, 1.25, 1.18 | 1.56, 1.65, 1.47 |
| `mix`, slowest | 2.62, 2.25, 2.43 | 1.87, 2.62, 2.12 |

The medians under `mix` belong to solves with only the last faults left. They had more rounds afterwards (10 against 8), which was not explained.

The slow `pause` solves had a cause that the model lacked. They directly followed another, so the ten validators that had just been
resumed were needed for the quorum. The statuses that had waited in their sockets gave them a round trip of 200 ms, and so timeouts
of 2 s. Five had asked a validator for blocks that was paused next, and waited that out. Each skipped term also restarted their
delay before asking. d8e499e ignores round trips that span the validator's own pause, and gives up on a source that is down.

Three further runs of eight `pause` solves at b5b4edd, on a host with other load, had medians of 1.35, 1.38 and 1.21 s, and at most
1.86, 2.18 and 2.08 s. The target of 1.5 s is missed by the solves with 15 or more rounds, and by some that directly follow another.

With 4,000 sites and `mix` at 23f116d, before active sets, the first faulty solve took **37 s** for 26 rounds, against a target of 8 s. A healthy
round took 0.65 s and a faulty one 1.4 s. Two more runs, on a busier host, reached their limit of 100 s during that solve. None was checked.

With active sets (3dd5cdc), one unchecked run on a machine with a load average of 20 to 50 took **40 s** for 24 rounds. Its healthy cold solve kept its leader
through full rounds of 0.8 s, active ones of 0.25 s and a publication of 0.9 s. In the faulty solve, the first five rounds and twelve terms took 15 s. The other 25 s
passed under an honest leader, at two to three times the healthy rounds. The `delay` relay, the fetching of withheld batches and the machine's rising load were not separated.

## One budget

The timeout, the sum of slow blocks, a long solve's pace and postponed bids are now one account, and there are
five causes instead of ten. Censorship stays a matter of proof: as a charge it would give each successor three blocks
between solves. The four files **grew** from 389 to about 490 lines, since the detection of silence, the ranges of terms
and the scaling went into them too.

| 200 rounds, 10 validators, 20 ms round trip; model, seconds | In [fault-tail.md](fault-tail.md) | Now |
| --- | --- | --- |
| Healthy | 28.7 | 28.5 |
| `delay` | 41.1 | 43.0 |
| `mix` | 36.9 | 36.9 |
| `withhold-steady` | 35.3 | 33.5 |
| `delay-pulsing` | 39.2 | 37.2 |
| `postpone-some` | 30.1 | 30.3 |

Two bounds moved. A leader may postpone bids in one round of six for good, instead of three in 16. A leader that only postpones
or misses the pace loses no later turns.

## Scaling

| Fixed before | Now | Why |
| --- | --- | --- |
| The allowance came from earlier blocks. | It covers the pending block's own work, and forgets a costly block within a few. The budget follows the costliest recent round. | A full round or a publication can cost ten times the round before it. |
| One pace | One for rounds that await over half of the sites, and one for the others | Small rounds would have had every leader of a long solve replaced. |
| A window of at most 2 s, and 500 ms after the first quarter | 0.1 ms more per awaited site, and a quarter of that | Bids that arrive evenly over 3 s were cut off. A measured maximum would differ between validators after a restart. |
| Batches after 10 and 30 ms | In proportion once the round is 100 ms old | A round of 1.5 s would exceed 1,024 batches. |
| A vote within 2 s of the block's time | 1 s more per 8,000 sites | Execution now precedes that check. |
| Standbys pushed all rows after 150 ms | After an allowance, 256 per step | 13,000 rows would block a validator for a second. |

These have unit tests, and were not run with 40,000 sites here.

## Wrong guesses

- **Sites need not leave a paused relay, since a standby acts for it.** They kept sending it their bids, and on resuming it
  committed 64 stale ones per site. A soak caught that. A relay that has delivered neither of two requests now gets no bid (db68507).
- **Starting a block's clock at its execution** charged an early proposal more than a late one. With 2% loss a healthy solve lost
  two honest leaders, as it did before the budget. In the latest run it lost none, but charging from the due time alone did not change that.

## Not built

[slow-validators.md](slow-validators.md) later bounded `delay` in short solves.

- **Nullifying several terms with one vote.** It would save nine message delays, 0.1 s on one machine and 0.8 s with loss. But a validator
  remembers and resends only its highest vote, and the next leader needs a certificate for every skipped term.
- **A tighter bound on `delay`**, which is what `mix` still costs: 195 ms a round against 80 ms, of which 1.25 windows are 112.
  Judging from the time at which a follower holds all bids would give about 140 ms. But relays that are late only for the leader could then
  cause 155 ms and move the lead to the faulty validators, which is no better. Healthy rounds' last bids come at up to twice the time
  of the first 85%, so the window has no slack either.
- **Counting a solve as long after 5 s**, so that the pace rule and the short window act in large districts. It is three lines in
  `Collection`. In the model with the costs of 4,000 sites and 24 rounds, `delay` fell from 29.8 to 24.6 s and `mix` from 26.3 to 23.6 s, and a healthy
  solve kept its leader. It was left out because every healthy solve of 40,000 sites would then be long, which no real run has tried. It is the next step.
- **Fewer standbys in a large district.** At 40,000 sites a validator holds 14,000 connections, about 320 MB; the 20 GB are all ends on one machine.
  With three standbys, 270 sites would have only faulty validators, and would never learn that a solve has opened. They would need
  a header every few seconds to notice that, which is 20,000 updates a second, and every stall would start 280,000 handshakes.
  So the connections stay, and an idle one costs no work per round. Sites in one process could share their standbys, with a
  proof per site; that would help simulations and aggregators only.
