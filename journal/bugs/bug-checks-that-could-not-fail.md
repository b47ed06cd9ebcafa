# Checks that could not see a bug

Found by a reader of the project's records, a model. No wrong result had shown, because these checks excused it.

| Check | What it excused | What it requires now | Planted defect |
| --- | --- | --- | --- |
| Promise checker | A solve that fails as `infeasible` or `unconverged` | A retry in the same block, unless the caller names the interval as infeasible | `test_solve_may_fail_only_in_an_infeasible_interval_or_with_a_retry` |
| | Any liar's missing row and any flag, for the rest of the run | A missing row only during false bids or a quarantine; a flag that fits the lie | `test_liar_may_be_held_only_during_its_false_bids_or_its_quarantine`, `test_flag_of_a_liar_for_an_ended_or_another_lie` |
| | A correction that sheds nothing | The limit's meter ends the interval within the limit | `test_correction_that_sheds_too_little_or_nothing` |
| | Any amount in most kinds of bill line, any mark of a cut, and any drift | [The amount, or its cause](../../tests/promises/README.md#tampering) | `tests/promises/test_accounts.py` |
| | Any row of a silent grid connection within its tariff's limits | The power that the tariff would choose at the published prices | `tests/promises/test_offers.py` |
| | A violation without its fee, and any hold or `feeder_shortfall` | At least the fee; a flag, or a feeder with limits | `test_violation_without_its_fee`, `test_hold_without_a_flag` |
| | Any penalty beyond the fees, any hold after any flag of a meter, and any drift in a correcting bill after an unplanned estimate | The amount, from the flags, trades, open cases and readings | `tests/promises/test_case_amounts.py` |
| Trial | An outage that only a drift solve has planned | A solve with the trigger `request`, for one of three outages | None in the suite |
| Dashboard | A halt's start anywhere in three minutes, if validators withhold | Also a duration between the 10 s that make a halt and the wall time since the run began | None in the suite |
| Retries | Two rules whose tests of release 0.1.0 were deleted | No withdrawn supply is restored, and a request counts until its row is signed | `tests/market/test_retry_limits.py` |
| Byzantine campaign | A first solve that flags no forged bid, if a later one does | A flag for every forged last bid, and one in the first solve | `test_forged_last_bid_needs_a_flag_in_its_own_solve` |
| Attacks | Requests of a held attacker, which no mode sent | At most the allowance opens solves, and none fails | `tests/attacks/test_held_requests.py` |
| Fault injector | More than `f` lost disks, by postponing faults | No lost disk is postponed, and `lost_disks` loses up to one fewer than a quorum | None in the suite |
| Simulator | Every rollback that the boot check missed | Only one that no honest greeting has shown, after a quorum's greetings | `ignore_votes_in_greetings`, `trust_disk_after_first_greeting` |
| | A quorum's clocks an hour ahead | Progress while the ledger is ahead | `await_time_of_ledger_ahead` |
| Oracle | A cost gap of 0.5% under faults | 0.1% always | `test_faults_and_missed_rounds_excuse_no_cost` |
| | Any loss of credit, since the driver reset it | Exact meters, and the ledger's own credit | `tests/oracle/test_driver.py` |
| | An honest bid that is withheld as non-convex | The driver fails | `test_driver_detects_a_bid_that_an_agent_would_withhold` |

`tests/promises/test_stress_campaigns.py` also forces 200 rounds under faults, and floods active rounds. `BatchSpammer` bursts at a steady rate
at every size, and passed seven seeds with 10 to 31 validators. The restored checks showed bugs in [peak charges](bug-early-rent-pays-no-peak-charge.md), in [credit](bug-losses-cut-honest-draw.md) and in [the gap tests](bug-departed-meter-hides-theft.md). Under faults, the largest cost gap in the small district tests was 0.005%.

A check of a correction's rows alone is empty: rows that ignore the deviation keep every limit too. So the check reads the meter.

## Left as it was

- A crash or a Byzantine fault still waits while validators rejoin with lost disks. More than `f` would be faulty, and a fault that ends with its solve would never end.
- Silent premiums, and the holds of suspects or for the district's gap, depend on state that no block shows, so only their causes and limits are checked.
- The oracle's driver counts a retry that it cannot justify as an unpublished solve.
- Above 15,000 sites, replicas get more than 60 s to catch up before they are compared. No promise bounds that lag, and one that is still behind fails the run.
- `test_more_than_f_equivocators_fork_a_real_district` needs the deceived validator to vote before it fetches the real block. Once behind, it stays behind
  until the ledger is idle. It failed to fork once in 11 runs, on 6 cores shared with two other districts.
  Its two earlier start times forked in five of five runs each, but one run took 108 s. The simulator forks deterministically.

The dashboard's test with two withholding validators failed once, because those still vote with one honest validator, and
withheld readings make no block due. It now isolates that validator too and begins at a roll, so the halt is certain, and
its minute is checked exactly.
