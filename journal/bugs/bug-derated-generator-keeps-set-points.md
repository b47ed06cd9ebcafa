# A derated generator keeps its set-points

**Found by** the tester of the live agent, a model.

**How it showed.** During a halt, a generator derated to 100 kW and a CHP derated to 0 both kept 400 kW in 96 of 96 set-points.

**Cause.** `GeneratorModel.limit_controls` applied only the ramp. A switchable unit let its ramp outrank `max_kw` too.

**Fix.** `max_kw` is the last limit of every set-point, and a plan begins within it whatever the ramp.

**Test.** `test_derating_cuts_set_points_and_bids_whatever_the_ramp`.

**Cost.** A derating may lower the output faster than `ramp_kw`. A bid still follows the ramp where a later interval's derating is too steep for it, and warns; the set-points are cut there.
