# A ramp kept a live district from its first schedule

**Found by:** the solves tester, a model.

**Symptom:** A boiler with `ramp_kw = 500` faced 800 kW of load. Every live solve was 300 kW short.

**Cause:** Without a schedule, local control keeps the boiler at 0, and every plan's ramp began there.

**Fix:** Until it has a schedule, a site's plan may begin beyond the ramp; see bug-ramp-down-blocks-planning.md.

**Cost:** The first interval's price includes the cost of that excess, and the boiler deviates from its row while it
ramps.

**Test:** `tests/market/test_imposed_limits.py`, `test_ramp_from_local_control_does_not_block_the_first_schedule`.
