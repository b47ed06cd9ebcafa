# A fixed load in the last watts below a limit pays a premium

## Symptom
One site has a fixed load behind a limit of 1,000 kW, and the tariff is 0.2 per kWh. It keeps the limit, so an interval should cost 50. No solve fails.

| Load, kW | Feeder's limit | Grid connection's limit | Feeder's limit, with [the former slack](bug-feeder-slack-misses-cost-bound.md) |
| --- | --- | --- | --- |
| 999.8 | 50 | 50 | 50 |
| 999.9 | 50 | 50 | 97 |
| 999.93 | 97 | 50 | 97 |
| 999.96 | 97 | 50 | 1,250 |
| 999.97 to 1,000 | 97 | 74 | 1,250 |

## Cause
Not traced. The probable cause is that the price overshoots the tariff in the first rounds. The room that is left is so small that the [certificate](../certificate.md) takes it for rounding, so nothing lowers the price again.
[The release of the slack](bug-feeder-slack-sets-price.md) applies only at a scarcity price.

**Test:** `tests/market_scenarios/test_limits.py`, `test_load_within_the_slack_of_a_limit_pays_no_premium`, with 20 W of room below 4,000 kW.
