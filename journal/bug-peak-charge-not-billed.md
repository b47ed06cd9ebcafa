# The bills did not pay the grid connection its peak charge (open in part)

**Found by** a review of the project's own records, by a model.

**How it showed.** A member raised the month's peak by 100 kW. The utility charged the holder 100, and the bills
paid it only the tariff per kWh.

**Cause.** The declared tariff had no peak charge, so what the price added for the peak was returned as rent.

**Fix.** The tariff has the charge, the base peak and the month. The ledger keeps each month's highest metered
import, also from late readings, and a `peak_charge` line pays for each rise. The balancing account bears it.

**Open.** Nothing on the ledger confirms a declared rate. Paying any rate would let the holder take any sum from
the members, without a price that they could avoid. So beyond the district's `peak_charge_micros_per_kw`, which
is 0 by default, the holder only gets back rent that it has paid. That covers a planned peak below the price
cap. An unplanned or capped one waits for later rent, unless the district has approved the rate.
No rule can do better: a true rate and an invented one are the same entry, and the test of a false charge forbids
the payment that the failing test expects, on the same readings.

**Limits.** A holder with several `grid` devices declares no charge, since its one meter does not show their
peaks. Its own devices count with their planned power.

**Cost.** A tariff with a peak charge is about 500 bytes longer, and an estimate has three more columns.

**Tests.** `tests/market/test_peak_charges.py`, whose last test is expected to fail, and
`test_bills_pay_the_grid_connection_its_peak_charge` in `tests/market/test_honest_members.py`.
