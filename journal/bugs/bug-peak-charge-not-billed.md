# The bills did not pay the grid connection its peak charge

**Found by** a review of the project's own records, by a model.

**How it showed.** A member raised the month's peak by 100 kW. The utility charged the holder 100, and the bills
paid it only the tariff per kWh.

**Cause.** The declared tariff had no peak charge, so what the price added for the peak was returned as rent.

**Fix.** The tariff has the charge, the base peak and the month. The ledger keeps each month's highest metered
import, also from late readings, and a `peak_charge` line pays for each rise. The balancing account bears it.

**What remained.** Nothing on the ledger confirmed a declared rate, and paying any rate would let the holder take any
sum from the members. So beyond the district's `peak_charge_micros_per_kw`, which is 0 by default, the holder only
got back rent that it had paid. A true rate and an invented one were the same entry.

**Closed** by the [utility's invoice](../utility-invoice.md). The approved rate and the rent are now advances.

**Limits.** A holder with several `grid` devices declares no charge, since its one meter does not show their
peaks. Its own devices count with their planned power.

**Cost.** A tariff with a peak charge is about 500 bytes longer.

**Tests.** `tests/market/test_peak_charges.py` and
`test_bills_pay_the_grid_connection_its_peak_charge` in `tests/market/test_honest_members.py`.
