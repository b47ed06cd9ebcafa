# The generator that prevented a peak was billed as that peak

**Found by** the tester of the fixes of bills, a model.

**Symptom.** A member's load rose by 400 kW. The solve started the grid site's generator, which kept the utility's import at `base_peak_kw`. The members still paid a peak charge of 3,600 for its 300 kW, and the holder paid 29.9 of rent instead of 7.5. After a correction had started the generator, a second load step was not corrected.

**Cause.** The tariff had the power of the site's other devices in its first bid of a solve. Often no later solve covers that solve's first interval. In a correction it also had the set-points for the rest of the interval, although its limits and base peak apply to the mean.

**Fix.** If the published bid's devices differ from the first bid's by over 1 kW, the agent declares that solve's tariff again, and the ledger revises its trades. An interval with a correction has the devices' mean.

**Cost.** One more tariff after such a solve.

**Limit.** An agent that stops between its bid and the publication, and so loses the plan, does not revise its tariff.

**Tests.** `tests/market/test_own_generator_bills.py`.
