# The generator that prevented a peak was billed as that peak

**Found by** the tester of the fixes of bills, a model.

**Symptom.** A member's load rose by 400 kW. The solve started the grid site's generator, which kept the utility's import at `base_peak_kw`. The members still paid a peak charge of 3,600 for its 300 kW, and the holder paid 29.9 of rent instead of 7.5. After a correction had started the generator, a second load step was not corrected.

**Cause.** The tariff had the power of the site's other devices in its first bid of a solve. Often no later solve covers that solve's first interval. In a correction it also had the set-points for the rest of the interval, although its limits and base peak apply to the mean.

**Fix.** If the published bid's devices differ from the first bid's by over 1 kW, the agent declares that solve's tariff again, and the ledger revises its trades. An interval with a correction has the devices' mean.

**Cost.** One more tariff after such a solve.

**Second fix.** The tester of the market's fixes, a model, confirmed that an agent which restarts between its bid and that tariff still had 300 kW billed. If a grid site with other devices adopts its own bid without the plan, it now asks for a solve, whose tariff replaces the terms. That costs one solve after each restart of such a site.

**Third fix.** An agent that had missed the publication, and returned only within the solve's first interval, started the generator under the first bid's terms. It now declares a tariff that begins with that interval and has the devices' mean, and the ledger revises the interval's trades. The same interval of the next day keeps its terms.

**Fourth fix.** An agent could stop in the milliseconds between storing the row and sending its tariff. The generator then followed the stored set-points, and the restarted agent did not know that the ledger lacked their terms. The revised tariff is now stored in the same write as the row, and a restarted agent sends it again unless it has since bid in a later solve. Declaring new terms after every restart was not chosen, since that would replace right ones with a later forecast's.

**Limit.** No tariff reaches an interval that is billed before the agent returns, or that a correction has changed. The [utility's invoice](../utility-invoice.md) refunds such a peak.

**Tests.** `tests/market/test_own_generator_bills.py`.
