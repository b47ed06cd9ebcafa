# Lost readings moved a site's energy to another price

**Found by** the bills tester, a model. The correction of each interval at its own price had introduced it.

**How it showed.** A meter took no readings for five intervals across a tariff step, and every site drew its
schedule. The site was refunded 57.50, and its neighbour paid 21.03.

**Cause.** The span's energy was spread evenly, which replaced correct estimates. The `silent_premium` was
limited by the gap at the time of the estimate, so it did not cover the gap that the correction made.

**Fix.** In a span of over 18 minutes, each register first fills the intervals' estimates in proportion, and
only its excess is spread evenly. A check meter's span is divided after those of its sites. A refund for an
interpolated interval also counts towards the site's `silent_premium`.

**Not chosen.** Spreading the net difference from the estimates evenly would bill a site for its schedule's
peak although its register had not moved.

**Limits.** The spread is still even if an estimate covers
several intervals, as a migrated one can.

**Cost.** Each long span is divided in Python integers, once. The promise checker has the same rule.

**Tests.** `test_lost_readings_of_a_district_on_schedule_change_no_total` and
`test_refund_that_lost_readings_move_to_other_prices_is_no_feeder_loss` in
`tests/market/test_late_readings.py`.
