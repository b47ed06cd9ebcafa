# Bids ignore the energy of an override

**Found by** the tester of a live district's record, a model.

**How it showed.** A minute after an override had emptied a battery, the site signed a row of -390 kW, and its set-points gave -1 kW.

**Cause.** An override's effect entered the planner's states only at a boundary, another override or a correction.

**Fix.** A plan from the next interval starts from the state to which the present set-points lead, with any override, hard limit or adjustment. Recording the state only when an override ends would still miss one that ends between the bid and the boundary.

**Test.** `test_bid_starts_from_the_state_that_an_override_leads_to` and `test_bid_ramps_from_the_output_of_an_override`.

**Cost.** A bid counts on an override until its end or the interval's, so one that is ended early can leave the row out of reach until the next solve.
