# A billing period's sum could overflow

**Found by** the project's own records; see [wide-powers.md](../wide-powers.md). It was never seen.

**Cause.** Amounts are 64-bit integers. Each parameter and rating had a range, but their product had none: 34 GW for a month at over 370 units of account per kWh passes 2^63 micros.

**Fix.** A founding, a join, a connection increase and a change of the billing parameters are refused if a site's meter ratings, at the price cap, could reach 2^62 micros between a period's start and its default (`protocol/amount_limits.py`). The highest default cap passes with the highest power.

Closing a period early was rejected on paper, since the sum of the periods would overflow instead. Saturating a sum would break the rule that payments add up to zero.

Arrears are a sum over many periods, so they stop at 2^61 micros for all sites together. A default beyond that is borne as any other, and payments still add up to zero, but it cannot be recovered.

**What remains.** A district that an earlier release founded beyond this limit keeps its terms.

**Tests.** `tests/market/test_amount_limits.py` and `tests/market/test_arrears.py`.
