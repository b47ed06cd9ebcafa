# Shares depend on when readings arrive

**Found by** the project's own records.

**How it shows.** Rent, fees and feeder losses are shared by the energy that is known when an interval is billed. In 10 districts of three sites whose energies are unrelated to their schedules, and whose readings are mostly late, a site's rent after 25 intervals differs by up to 33% from that with timely readings.

If the sites miss their schedules by 5%, it differs by up to 3%, and the rent and balancing lines by 0.4% and 0.5% of the site's bill. With only one late site, those are 0.12% and 0.04%.

**Cause.** A correction revises a site's own lines, but neither the weights of its interval nor the time at which its fee or rent is paid out.

**Tried.** Four rules were evaluated on the published rates and true energies of those districts; none was added to the ledger.

| Rule | Largest error in rent | In balancing |
| --- | --- | --- |
| Today's | 33% | 55% |
| A late site's share is corrected at that interval's published rate | 54% | 50% |
| Each interval's amount is shared again among all sites by their true energies | 7% | 54% |
| A correction's energy is added to the site's weight in the bill that has it | 26% | 56% |
| Every payout since the oldest estimate is repeated with the true amounts and energies | 0 | 0 |

The first rule fails because a rate is too high or too low by the other sites' estimates. The second needs every site's weight for each interval with an estimate. It still fails because a late fee or rent is paid out from its correction on, by other intervals' energies. The third applies a correction at another interval's rate, and with one late site was no better than today's.

A later attempt changed the bills to share by each site's row, which no reading changes. The errors were then 6.5% and 50%, since a late fee or rent is still paid out later. After 110 more intervals, when all was paid out, they were 0.06% and 1.5% in three districts, against 0.9% and 3.6% today. It was not kept: it is not exact either, and a site would earn rent by a row that it does not use.

**Why it is open.** Only the last rule is exact. It needs every site's weight in every interval since the oldest estimate: 23 MB per day at 30,000 sites, for a queue of up to 70 days. Its lines depend on the other sites' energies, so `statement` could no longer recompute a share, and they cannot reach a member that has left. It was not built.

**Test.** `test_shares_do_not_depend_on_when_readings_arrive` in `tests/market/test_late_readings.py` is expected to fail.

**How it was closed.** The [final run](../final-run.md) shares each pool once a day, by that day's energy. `test_totals_do_not_depend_on_when_readings_arrive` now compares every kind of line.
