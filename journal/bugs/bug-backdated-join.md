# A backdated join opened a case, and inflated its collateral

**Found by** the money tester and the operator's tester, both models.

**How it showed.** A join with `--time` in a final day paid 50.85 for energy worth 29.25, and an honest feeder was flagged `feeder_gap`. One that was approved near a period's end had to post 49,680 instead of 2,160.

**Cause.** The installation's start moved to the first open day, but kept its earlier registers, so all earlier energy was a step in that day. And the collateral divided the bills by the time since the approval.

**Fix.** The installation keeps its start, and the final days count as an estimate of 0. Their energy is then late energy, at the mean price of that time, and returns to the loss pool that has paid for it.
No gap test has seen the joiner in those days, so none takes that energy for a correction. The collateral counts from the start of billing.

**Cost.** The state keeps the district's prices of 16 final days, which is 24 KiB. A congested feeder's own prices are not kept.

**Tests.** `tests/final_run/test_late_energy.py::test_join_that_names_a_final_day_refunds_the_neighbours_and_opens_no_case`, and `tests/membership/test_recorded_registers.py::test_joiners_collateral_does_not_depend_on_when_its_join_is_approved`.
