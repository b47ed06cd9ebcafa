# A delay in one direction moved right clocks and stalled solves

**Found by** the tester of halts, a model, with real processes.

**Symptom.** With one validator of four down, and round trips of 2.7 s whose delay was all in one direction, blocks were up to 34 s apart. Right clocks were reported as skewed. In the simulator, with one clock 30 s fast, no block followed in 90 s.

**Cause.** A sample of a peer's clock assumes that each direction takes half of the round trip, so validators moved their times by 1.35 s in opposite directions. The leader also postdated a block for half of the round trip only.
Proposals then arrived 2.4 to 2.8 s old, and a bare quorum needs every vote.

**Fix.** A validator keeps its own time while the median is within the samples' error, and a leader postdates for a delay of the whole round trip. The permitted age is unchanged, so a dishonest leader gains nothing.
Postdating alone failed: added to the clocks' error, it put blocks too far ahead of the physical clocks.

**Cost.** On evenly divided round trips of over 1 s, block times are up to 1.5 s later than before. On such links, a clock's error of up to half of the round trip is neither corrected nor reported.

**Still open.** After a sudden rise to such a delay, the estimate of the round trip lags, and one or two leaders are replaced. The longest gap in 12 simulated cases was 17 s; later ones were at most 10.5 s, and usually 5.4 s.
With real processes it was 13 s in both directions, against 34 and 17 s before. `test_sudden_delay_in_one_direction_stalls_no_block` shows it.

**Test.** `tests/simulator/test_clocks.py`: `test_delay_in_one_direction_neither_moves_a_right_clock_nor_halts_the_ledger`.
