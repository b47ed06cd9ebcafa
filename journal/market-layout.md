# The market's layout

## Problem
The solve controller and settlement were both due for a rewrite, and nested feeders were to follow. The layout made each of those touch the
others:

- `market` had 22 loose modules, and its import contract covered only some of them. `members/` was both the bottom layer and an importer of `State`.
- `Accounts` held the meters, credit, cases, proposals and money, so a meter reading and a membership proposal both entered through
  `settlement`. `Metering` in turn held the drift and the gap checks.
- Limits, prices, claims and gap checks each indexed their own copy of a flat map from site to feeder.

## Decision
[The architecture page](../docs/architecture.md#the-market) has the result. It took three commits, so that a rebase could follow the renames:
a move of files (04317c39), the feeder tree (335d93af), and the split of `Accounts` (1ea0c788).

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where does code go that needs several packages? | A package `transition/` of ten modules, none over 170 lines | One `transition.py` would have had about 900 lines. Leaving each stage in the package that it mostly concerns is how `members/` came to import `State`. |
| What do limits and corrections read? | One record, `BalancingInput`, of nine fields | Passing the parts singly gave the projections five or six parameters each, which every caller repeated. |
| Is balancing above settlement, or below it? | Neither. Balancing sees positions through the protocol `ScheduledInterval`, and tariffs moved to `core`. | Either order lets one rewrite reach into the other. |
| Where do margins and verdicts go? | `balancing` and `membership` | I had planned `topology` and `core`. A margin is measured from meters, and a verdict needs the roster, so both would have imported upwards. |
| What does the solve controller read? | Still the whole `State`, in five modules that the contract names | A narrow input would have had nearly every field, and the controller was about to be replaced. |
| Is a premium relative to the district, or to the parent feeder? | The parent. It is then the multiplier of one limit, and a site's price is a sum along its path. | With one level both are equal, so no stored plan changes. |
| What of the rules that need more than an index change for nested feeders? | They call `FeederTree.flatten`, which raises for any other tree | Keeping the flat maps as plain fields would let a nested district compute wrong results silently. |

Those rules are the zones of the exchange, the balances of the gap checks, the estimates for a silent meter, a bill's losses and feeder rent,
and the audit's statements and gain fits. Sums by limit, corrections, confirmed drift, published rows, trades, penalties, claims and rulings use
the tree. `tests/market/test_nested_feeders.py` runs the sums, the rows and the trades on four levels; the others have run only on one.

## Evidence that nothing changed
The snapshot's layout changes, and with it every checkpoint root, so pinned headers could check only the move. For the split I hashed every
outcome, document and bill of each test in `tests/market` and `tests/membership`, including the random districts, before and after.

| Check | Result |
| --- | --- |
| The pinned ledger, after the move | 174 identical headers |
| The 1,857 of 2,692 tests that execute blocks or bill intervals: 198,603 blocks and 46,685 billed intervals | 1,853 identical. The other four draw new Hypothesis examples in each run, and pass. |
| `python -m tests.golden compare 786830c0` | 10,966 identical blocks in 82 ledgers |

The comparison first showed eight more differences, all in tests that bypass `execute_block`. Seven replaced the `Topology` beside the state, which
the stages now read from the roster. One booked a correction in settlement alone.

`python -m benchmarks.execute_block --sites 4000` ran alternately, three times each, on one core of a busy machine. These are the ranges of its medians, in ms.

| Block | Before | After |
| --- | --- | --- |
| Empty | 0.44 to 0.48 | 0.47 to 0.50 |
| A minute's readings | 19.1 to 19.7 | 19.8 to 20.0 |
| Active round | 8.0 to 9.0 | 8.5 to 9.2 |
| Full round, then active | 31.5 to 35.1 | 35.3 to 37.4 |
| Publishing round | 33.4 to 37.3 | 35.4 to 36.8 |
| Confirming, with a checkpoint | 114 to 118 | 116 to 122 |
| Settling | 89 to 117 | 110 to 135 |

The stages copy `State` a few more times, which probably explains the 0.03 ms of an empty block. The code of a full round did not change,
so its difference shows how noisy these times are.
