# Shares depend on when readings arrive (open)

**Found by** the project's own records.

**How it shows.** Rent, fees and feeder losses are shared by the energy that is known when an interval is billed. In 10 districts of three sites whose energies are unrelated to their schedules, and whose readings are mostly late, a site's rent after 25 intervals differs by up to 33% from that with timely readings.

**Cause.** A correction revises a site's own lines, but neither the weights of its interval nor the time at which its fee or rent is paid out.

**Tried.** Two rules were evaluated on the published rates and true energies of those districts; neither was added to the ledger.

| Rule | Largest error in rent | In balancing |
| --- | --- | --- |
| Today's | 33% | 55% |
| A late site's share is corrected at that interval's published rate | 54% | 50% |
| Each interval's amount is shared again among all sites by their true energies | 7% | 54% |

The first rule fails because a rate is too high or too low by the other sites' estimates. The second needs every site's weight for each interval with an estimate. It still fails because a late fee or rent is paid out from its correction on, by other intervals' energies.

**Why it is open.** An exact rule must settle each account again from the oldest estimate on, or pay out a day later, which changes final bills and the exposure of defaults. Neither was tried.

**Test.** `test_shares_do_not_depend_on_when_readings_arrive` in `tests/market/test_late_readings.py` is expected to fail.
