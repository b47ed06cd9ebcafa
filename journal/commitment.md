# On/off decisions in stages

The exchange needs convex costs, and real plant has minimum loads, minimum times and start costs. docs/commitment.md has the rules, and docs/performance.md the figures on fresh seeds. Those below are first solves of the seeds used for tuning. A gap is the cost above HiGHS's bound after 3 s. *Parks* are those of `tests/oracle/parks.py`.

## Stages as revisions

A stage could have been a retry under a new number. That costs every agent a sync, resets every site's convexity history, and shows as several solves. A revision keeps the number, and only the switching sites lose their history, so nobody else can lie between stages. A district without plant has no relaxed bid, so its relaxed stage is its whole solve: no transcript moved.

A bid carries no rounding distance, so the validators cannot choose the waves. They publish a threshold, and give it to every other relaxed site in the order of their widths. No site needs randomness.

| Thresholds, as shifts of the mean draw | 40 generated districts: gap %, mean / worst | Rounds (convex: 46) | 12 with identical units: mean gap % |
| --- | --- | --- | --- |
| No wave | 0.78 / 8.0 | 73 | 1.15 |
| 8, 11 | 0.67 / 8.0 | 78 | 0.84 |
| 7, 10, 13 | 0.47 / 7.6 | 84 | 0.82 |
| 6, 8, 10, 12 | 0.32 / 2.7 | 84 | 0.83 |
| 9, 9, 11, 11 | 0.29 / 2.7 | 85 | 0.82 |
| The same, with waves that end at a `gap_percent` of 3,000 instead of 800 (chosen) | 0.29 / 2.7 | 72 | |

Ending the relaxed stage at 3,000 too saved 2 rounds, and raised the worst gap with identical units from 1.8% to 5.7%.

At first every requested solve relaxed. With restarting agents most solves are requests, and one took 29 s in a district of 40 sites. Now only an outage does.

## Repairs

**Rounding costs failed** (commit 10c5f9b9). After a scarce stage, the requests carried accumulated prices for deviating from the relaxed output, and the waves ran again. 8 of 30 parks failed after 12 such repairs, and the mean was 247 rounds. A unit moved its run by one interval per repair, and a batch fled to the next interval without room. Prices say where the district lacks power, but not how much the others can take.

**Probes** measure that. Each step was added to the one above it:

| Change | Parks that fail | Mean rounds |
| --- | --- | --- |
| Probes and turns; a new repair starts from its first prices | 8 of 300 | 129 |
| One repair that resumes, and keeps its prices and missed excesses | 2 of 400 | 111 |
| Excess prices limited by the scarce stage's, probes that follow them, and varied turns | 0 of 200 fresh ones | 115 |

A model of the turns alone, on 59 parks, chose the prices:

| Excess prices | Fail | Turns | Mean gap % |
| --- | --- | --- | --- |
| From 4, plus 4 per turn | 7 | 6 | 5.7 |
| From 4, doubled | 3 | 7 | 5.5 |
| From 0.25, doubled | 2 | 11 | 3.1 |
| From 0.1, times 1.5 (chosen) | 1 | 19 | 1.5 |

Low first prices work like an ascending auction. On the 13 hardest parks, with three change costs each, these variations failed in: none, 3 of 39; varied growth, 1; varied order, 0; prices reset every 48 turns, 5; all three, 4. The chosen pair of growth and order then failed in 4, so these differences are mostly noise. The variation stays because it makes the next solve differ.

Wrong guesses:

- A further sweep once no excess remains, to stop useless runs, changed the mean gap from 1.66% to 1.65%.
- Probing everywhere at an extreme price made shed load look like free room. A boiler stopped, and a plan was 192% above the bound. The probes now pass the band only where an excess has persisted.
- A standby engine behind a congested feeder valued its whole minimum load at that feeder's relaxed price, which its start removes. With the lowest price on its path, 12 districts with feeder limits went from 2.7% to 1.6%. Halving a marginal unit's value did as much there, but cost the parks 0.3 points.
- Corrections relaxed and repaired like any solve. With too little relief they took 33 to 52 s, so they now have one short repair.
- That repair could not resume at first. A stage with a small gap counted as feasible, so the repair ended unforced after 4 turns, a standby engine stayed off, and the interval ended at 1,033 kW with a limit of 1,000. It now resumes once, forced, within the same 32 turns.
- A scarce shift was dropped before the kept decisions had been repaired, although an engine could have repaid it.
- A relaxed stage that ended early hid that a trading limit was binding, and its price of 256 made every later price look ordinary.

## The cap

Capping only the bills would have changed trades, statements, the audit and the checker. The cap applies to the published prices instead, as the limits on relief prices and overdue prices do, and the search's own prices stay in the warm start.

The first version took the usual prices from the bills. A lying supplier's capped price of 0.60 then became usual, and its cap rose to 1.30 within the hour. They now follow the relaxed prices. journal/bugs/bug-lies-between-stages.md has the rules that were tried against lying buyers.
