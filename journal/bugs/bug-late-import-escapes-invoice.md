# The holder's late energy escaped the utility's invoice

**Found** as a lead from reading the code, by a model, and reproduced in the final run.

**How it showed.** The grid's meter was silent across a day's end, and had 3% more than its estimate. The holder kept 1,101 more after the invoice than with timely readings. With 3% less, it lost 1,127.

**Cause.** A `correction` has the district's price, which includes the congestion rent. Only the intervals' own flows were kept for the invoice.

**Fix.** The late electricity and its line are one more flow, in the direction that the holder's last day mostly had. It counts in the last interval of the days of its estimate or, if that is invoiced, in the next.

**Second fix.** Without a recorded invoice, that line still returned no rent: the holder kept 907 of two days at 0.90 and a tariff of 0.20. Each final interval now keeps the rent per kWh of the utility's last kWh,
and the late energy pays the mean of its intervals as `rent`. That costs one column in the flows that await an invoice.

**Limit.** A gap across two invoices' periods counts in the later one. Intervals that were final before the upgrade count with a rent of 0.

**Test.** `test_holders_late_energy_counts_at_the_invoiced_price` and `test_holders_late_energy_earns_only_its_tariff_without_an_invoice` in `tests/final_run/test_utility_accounts.py`.
