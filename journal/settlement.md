# Settlement

## Problem
Bills must sum to zero in integers, make a withdrawn bid cost money, survive late readings, and stay off the
critical path of a solve.

## Decisions
The alternatives were reasoned through, not built.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| When a plan is traded | In the block after the publishing one, whose time says which intervals it binds | In the publishing block: 2 ms (37 ms at 4,000 sites) on the critical path |
| When an interval is settled | Between solves, at most one per block, 120 s after the first block past its end at the latest | A fixed delay after the end: the first block after a halt would estimate every meter |
| When trades are billed | Summed per interval, in that interval's bill | A line per plan: about 96 times the bytes |
| Unexplained energy in doubt | Waits in the feeder's account | Held from all its sites: a lying check meter would hold honest money |
| The balancing account | Pays out 1/16 per interval | All at once: heat drift is paid in before its repayment is bought, so bills would swing |
| Rounding | Floor per line, with the balancing account as counterparty | Largest remainder: needs a sort, for the same bound of one unit |
| Shared amounts | A published rate per kWh, so that a site recomputes its share | Exact shares by cumulative floor, as first built: checking one needs the neighbours' energy |

Prices are rounded to millionths before the product with power, because the full price times 2^32 W exceeds
int64.

## Numbers
Bills are 36 KB per interval at 400 sites, with lines of amount 0 left out. The readings behind them are 30
times that. The accounts add 1.6 MB to a snapshot, mostly 96 intervals of positions and trades.

## What failed
Rulings were first applied before the feeder was billed. The gap of the interval in which the ruling fell
was then shared by the honest sites. A ruling now covers that interval too.

A network outage of over two hours would have flagged every site as silent. That rule now needs most
meters to be reporting.

## Debt
This was the state of release 0.1.0; [credit-and-clearing.md](credit-and-clearing.md) has what followed.

An attacker that alternates between its extremes lost about 350 times its deposit in 150 minutes. Three limits were
considered, and none was built.

| Limit | Why not |
| --- | --- |
| Stop trading past the deposit | The debt arises in one plan, from withdrawing supply at scarcity prices. An outage looks the same, and a site cannot be held to supply that it lacks. |
| Reduce the notice cover by open losses | It bounds nothing, and limits a restarting factory after any price spike |
| A deposit for the worst case | 256 per kWh for 24 hours is 6,000 times the default |

The ledger records bills and not payments, so collecting them is a matter for the district's contract.

## Open
A site that withholds readings gets its correction at the mean price of the estimated time, not at the price
when it drew. Its feeder pays the difference. The adder on corrections and the flag after 8 intervals limit
this; the gain is not measured.
