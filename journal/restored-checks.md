# Checks that had been weakened

A design review of 0.4.0, by a model, listed the tests whose limits, workloads or assertions had changed after a failure. Each was restored, or its change explained.

| Test | It had become | Now |
| --- | --- | --- |
| `test_missed_limits`, a late step | A bound that holds without any correction | Steps 12 to 15 s before the end must keep the limit. Without corrections they pass it by 4.0 to 5.0 kW. |
| `test_missed_limits`, a limit out of reach | Fitted to a measured 406.09 kW | The correction keeps 1/256 of its 900 kW of relief in reserve. The test asserts the power that follows from that. |
| `test_long_searches` | A unit test | The five whole solves stand beside it. |
| `test_reported_spam` | A fourfold shared quota | A second case has the default, and allows cut batches. |
| `test_lossy_links`, 200 ms | The mean of four seeds | Each seed, at 46 to 51 s. |
| `test_live_quotas` | A flood of 4 MB | 7 MB again. |
| `test_hub_tutorial` | 3% | 2% again. |
| `test_down_validators`, tags | A mean | Each update's tags equal the votes that were sent with tags. |

**The soak's trend in the stores' charge** compared two medians of about 16 samples of a daily cycle between 10% and 65%, so it failed by chance. It now takes the median difference at equal times of day, with the same limits.
