# A blackout across a day's end moves money

## Symptom
Live services lost power 20 minutes into their first day, and returned a day after its end. That day's final bills had every site's whole row as its energy, although the readings that
showed no advance were on the ledger before the run began. The second day returned the energy as `correction`. Each meter's total was right, and each day summed to zero, but the money did not return:

| Site | Energy used, kWh | First day | Second day |
| --- | --- | --- | --- |
| Behind a congested feeder | 194 | 10,030 | -4,735 |
| Elsewhere | 20 | 3 | -3,045 |

`tests/final_run/test_charges.py` compares a blackout with and without powered meters. The bills are equal if it ends 90 minutes after the day. If it lasts from 18:00 until three hours after the day,
they differ by up to 9% of two days' bills, and from 23:00 by up to 3%. That test's prices vary at random by interval, so real differences are smaller.

## Cause
A run examines the day and the 7 intervals after it (`metering/window.py`). A meter without a reading in that time has no later one, so its rows stand in, although the run has waited for exactly that later reading.
The next day bills the difference at the unweighted mean price of the estimated intervals. The first day's rent, losses and balancing were shared by energy that never flowed, and nothing shares them again.
A single silent meter is not affected, since its check meter shows its energy.

## Options
| Option | Effect |
| --- | --- |
| Weight the late energy's price by the estimated energy | Exact for the trades of a site whose rows have one sign. The pools stay wrong. |
| Give the run each meter's first reading after the window | Exact for a blackout. Interpolation needs a prior until that reading, and the statement and the promise checker must follow. The result must still not depend on the order of arrival. |

## Fix
The run gets each meter's first reading after its window (`limit_pages`). No prior exists up to that reading, so it counts as a sample at the window's end, and only if its advance is below an eighth of the rows since the last sample (`metering/long_gaps.py`).
At most that eighth is then billed too early. The statement uses the same functions.

**Wrong first version.** Any advance below the rows counted. A single silent meter at half of its rows then had the next morning's energy in its day, where its check meter had given it the right energy before.

**Limits.** A day whose deadline passes during the blackout has no such reading. An outage of all meters alone, while the sites use over an eighth of their rows, is still estimated and corrected at the mean price.

**Tests.** `test_blackout_across_the_end_of_a_day_is_billed_alike_with_and_without_readings`, the test after it, and `test_blackout_beyond_a_days_window_is_recomputed_from_the_next_reading`.
