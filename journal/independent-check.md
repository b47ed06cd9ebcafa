# Checking 0.4.0 against its promises

A model that had written none of the product made this check. All runs shared four cores of a busy machine, so times are pessimistic. The code changed between them, as noted.

## The promises, and what judges them
The first four rows are the brief's promises, and the next five its other demands. The rest are from the manual.

| Promise | `tests/promises` | Live services |
| --- | --- | --- |
| An entry that 21 of 31 have finalized survives any crash | `saved` | Each reading that left a meter's queue is on the ledger |
| Replicas are identical, and reads are never invented | `identical`, `no_invention` | All stored blocks, and each verified read |
| A schedule balances and keeps bounds, or the last one stays | `balanced`, `bounded`, `signed`, `in_force` | Recomputed, with nested limits |
| Solves finish with 10 faulty; with more down the ledger halts, and does not fork | `solve_time`, `halt`, `no_fork`, `recovery` | The solves' times |
| A plan for 24 hours every 15 minutes | `rolling`, `published` | |
| Drift is repaid, and planned within 60 s | `repaid`, `corrected`; **not** the time from a physical step | From each physical step to its plan |
| A slow or silent site stalls no round | `included` | No healthy site is held |
| Bad values are rejected, and tampering is caught | `admitted`, `caught`, `blameless` | No flag |
| Costs and equipment stay private | **No**; `tests/privacy` | |
| Each day is billed finally once, and sums to zero | `billed` | Also against the physical energy |
| On/off decisions cap the prices | `capped` | |
| Hostile traffic is throttled | `floods` | |
| An agent follows the binding row | Only the row that it holds | Its devices' set-points sum to that row |
| No set-point breaks a minimum load or time | **No** | Each second's set-point |
| A device gets its set-point, keeps it over a short restart, and reverts after its agent | **No** | The simulated Modbus devices' registers |
| In a halt an agent keeps its row | **No** | The site's true power after a load step |
| A certified plan is within 0.1% of the optimum | **No**; `tests/oracle` | |
| A quorum's rollback finalizes no height twice; a relay cannot fill disks | **No**; `tests/simulator` | |

The campaigns ran only one convex district without feeder limits, and their validators all used the same verifier. They now take `--plant`, `--nested-feeders`, `--seed` and `--mixed-verifiers`.

## Method for the live services
Each validator, agent and meter service was an unchanged `run` command, with shifted clocks. The harness is not in the repository, since it needs root.

- **District:** 16 sites with plant and nested limits, and 7 validators, each process in its own network namespace. Buildings followed the set-points and fed the meters. Two validators, two agents and two meters at a time were
  killed, paused, cut off or wiped, under load steps. Then two validators stayed down while the others' links had 20 ms and 1% loss, and last, all power failed across a day's end.
- **Hub:** the example, on `simulate-equipment`'s devices, with the same process faults, a halt of 50 s with a load step, and a final run.

Every second validator used `simd`. All districts but the hub had active sets in every round.

## Results
| Run | Result |
| --- | --- |
| `byzantine mixed outages`, 7 validators, 24 sites, plant, nested | Passed: 20 solves, 25,613 receipts |
| `byzantine`, a mix, `crash` and `halts`, 31 validators, 24 sites, nested, on two cores | **Failed `recovery`**: 17.7 s without a block after all 31 restarted. All else passed. A repeat with 40 sites was stopped before its halts, for lack of cores. |
| `pause crash withhold+pause`, 7 validators, real TCP with 20 ms and 2% loss | Passed: at most 3.6 s for a warm solve with two down |
| `lost_disks lying floods`, 4 validators | Passed |
| `final_day`, 4 validators, plant, nested | Passed |
| `final_day lost_disks`, 4 validators | **Lost the history**; see below |
| District, 16 and 5 minutes of faults | Found the blackout's bills, below. 78 published schedules were valid, and no entry was lost. The slowest step took 59 s, on overloaded cores. |
| District, 2 minutes of faults, after that fix | Passed. Two days' final bills had the true energy to 1 Wh. |
| Hub, 16 minutes | Passed: 59 solves, and final bills within 7 Wh. The engine and the furnace never switched. The hub's mean was 485 kW, for a limit of 480 with an excess price. |

## What it found
- **[A blackout across a day's end moved money](bugs/bug-blackout-across-days.md).** Fixed.
- **[A store's charging in an outage counts as a false need](bugs/bug-store-in-outage-claims-need.md).** Open.
- **A wiped validator votes long before it holds the history.** It fetches older blocks only between solves. Two campaigns in one district wiped all four disks within 11 s, each after the last had rejoined, and no copy was left.
  The validator guide had the right rule, but the promise said "until it has rejoined". It now names the healthy status. Under back-to-back solves, one live validator still lacked 178 blocks after 90 s.
- **Once, set-points differed from the row by 0.7 kW** of 790, in the plan's last interval, just after a roll. Not traced.

Other alarms were the harness's: a first interval without a plan, a reading type that it did not know, agents that took over 10 s to start on a starved core, and two paused validators that a hang-up signal ended.

## The relay's old bids
Twelve pauses of one of four validators, each ending as a roll opens, with 40 sites:

| Relay | `wrong_solve`, beyond three blocks after the solve | Of the solve after the resume | Most of one site in a pause |
| --- | --- | --- | --- |
| Judges bids on arrival, by its own state | 178 | 34 | 3 |
| Keeps its bids while it knows a finalization over three views ahead, and then judges them | 17 | 0 | 2 |

The 17 were in batches from before a pause. Peers' statuses would show the lag too, but later, and they are only claims. Waiting until the relay has no lag at all could hold a slow relay's bids for a whole solve, so it waits only for the finalization that it knew.

That fix had a cost which I missed. A relay that lagged within a solve then sent all that it had kept, and a run of 40,000 sites had up to 3,000 `replay` rejections in a block. A relay now also drops a bid that a later committed one has replaced. That was not measured at that size.

## The checkers
- **Seed 70311 was the checker's error.** A trace showed that the disk of one twin was rolled back, and that the other twin, which six peers had greeted, was judged 10 ms later. Suspicion now belongs to a host, not an index.
- **The shift of a correction.** The checker had accepted any eight values if the solve's end named drift, or if any solve had given way. It now reads `target_time_ms` from each header, which also serves an open solve.
  It requires the age of 3 s, equal shares within the cap, no superseded roll, and a following solve. It does not recompute the shares' size, which needs each site's counted drift.
- **The OCPP test's wait of 0.1 s** had the right cause, but was still a race: the library validates an answer on a thread. With that slowed by 0.25 s, the test timed out. It now waits for the agent's record, and passes with that delay.

## The long runs
Neither needed a change to finish, only a smaller district.

**Honest months.** `python -m benchmarks.honest_runs --sites 24 --events-per-day 6 --seeds 93` at 3916b163, 24 CPU minutes a month: 6,353 solves, of which 41 failed for good. No site was flagged, paid a penalty, had money held, or was limited within its metered range.
**It exited 1**, since one retry held the hospital (the open bug above). There were 30 `failed_solve` charges. One seed of one size is much less than 0.2.0's twelve runs.

**Soak.** `python -m benchmarks.soak DIRECTORY --days 15 --sites 24 --reading-seconds 900 --seed 411`, with 4 validators.

| | 3916b163, on four cores shared with other runs | b9e5b27d, with the relay's fix, on two cores of its own |
| --- | --- | --- |
| Wall time, with the checks | 50 min | 34 min |
| Solves, none failed | 1,694 | 1,689 |
| Re-solve, p50 / p99, s | 0.78 / 2.75 | 0.48 / 1.36 |
| A validator's memory in the first / last week, MB | 147 / 148 | 146 / 151 |
| Largest cost gap of 33, % | 0.002 | 0.002 |
| `wrong_solve` in 16 pauses: all / most of one site (limit 48) | 82 / 5 | 23 / 2 |
| Slowest restart, s (limit 5) | **5.3** | 2.3 |
| The stores' median charge in the first / last week, % (limit 15 apart) | 52 / 41 | **63 / 39** |
| Replicas and audit | Identical and clean | Identical and clean |

**Both exited 1**, each by the one bold value, and no limit was changed. The slow restart was probably the load. The charge is probably an error of sampling: it runs from about 65% by day to under 10% at night,
a week has about 16 sampled solves, and the two weeks look alike at most times of day. A median of so few jumps between those levels. Comparing equal times of day tests the trend.

With that comparison the same command **exits 0** at 1a4c98ae, on a busy machine: 1,702 solves without a failure, a change in the charge of -3.9 points, and a slowest restart of 1.9 s. The medians of the two weeks, 55% and 51%, would have passed too.

## The repeat on 32 cores
At 93f95768, with little other load, all seven campaigns passed: 31 validators with ten Byzantine ones and 40 sites, on/off plant, a final run, lying sites with lost disks and floods, lossy links, live services and the hub.
That includes `recovery`, which had failed on two busy cores.
