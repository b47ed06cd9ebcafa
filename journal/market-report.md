# A report on market power

## Problem
A supplier that the district depends on gains by a [false cost or a faked derating](bugs/bug-market-power.md), and no
payment rule can tell it from an honest one. Auditors had only raw bids to find such conduct.

## Options
| Option | Why not |
| --- | --- |
| Replacing a bid by a reference cost | Sites declare no costs, and the effect on the price would need a second solve. |
| A test for three pivotal suppliers together | A district with one grid connection and one energy centre would nearly always fail it. |
| Marginal values from each round's bids | They depend on the requests, which no block stores, so 90 days of blocks would have to be executed again. A certified plan already bounds each value's distance from the price. |
| Capacities from the cards | A connection's limit says little about the plant behind it, and a grid contract is often below its connection. |
| **Capacities and costs from the published plans, and the grid's limit from its tariff** | Chosen. It reads one schedule and about one block for each solve. |

The rejected options were not built.

## Result
In `tests/audit/test_market_power.py`, an engine with a cost of 0.30 is pivotal behind a full grid connection. The
report shows 0.30 against a usual 0.30, then 0.60 once it bids twice its cost, and its outage as a derating. A
district whose grid connection has room gets no row. The report has not been tried on a real district's data, so
its rate of harmless rows is unknown.

## Limits
- A capacity is only what a plan has shown. A standby plant that has never run counts as none, which makes others
  look pivotal, and solar capacity counts at night, which hides some.
- A store's marginal cost is the price of another hour, and a cloud looks like a derating.
- A supplier that has always overstated its cost has no lower history.
- Each site counts by itself, so a common owner of several is not seen.
