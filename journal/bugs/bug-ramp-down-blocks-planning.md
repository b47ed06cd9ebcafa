# A load change beyond a ramp stopped all planning

**Found by:** the tester of the market's leads, a model.

**Symptom:** Heat load fell by 150 kW, and the only boiler had `ramp_kw = 100`. Every solve of the next three hours
failed.

**Cause:** The last schedule kept the boiler at its old output, so each plan's first interval was as infeasible as the
one before.

**Fix:** Once a whole interval has passed without a schedule, a generator's plan may begin beyond its ramp, at 0.25
units of account per kWh of the excess. Its set-points approach that plan at the full ramp rate, and never faster.
bug-relaxed-ramp-publishes-impossible-row.md narrows this to the retry of an infeasible solve.

**Rejected or failed:** Following a failed solve's last bid would let one false need move every generator off the
schedule in force. Limiting every set-point downwards by the ramp broke the restart after a trip.

**Cost:** For those intervals the generator's meter differs from its row, and it pays the deviation. A change of several
ramps fails further solves on the way.

**Test:** `tests/market/test_imposed_limits.py`,
`test_planning_resumes_after_a_load_change_beyond_the_only_supplier_s_ramp`.
