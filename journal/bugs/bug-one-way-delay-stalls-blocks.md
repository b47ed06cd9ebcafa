# A delay in one direction moved right clocks and stalled solves

**Found by** the tester of halts, a model, with real processes.

**Symptom.** With one validator of four down, and round trips of 2.7 s whose delay was all in one direction, blocks were up to 34 s apart. Right clocks were reported as skewed. In the simulator, with one clock 30 s fast, no block followed in 90 s.

**Cause.** A sample of a peer's clock assumes that each direction takes half of the round trip, so validators moved their times by 1.35 s in opposite directions. The leader also postdated a block for half of the round trip only.
Proposals then arrived 2.4 to 2.8 s old, and a bare quorum needs every vote.

**Fix.** A validator keeps its own time while the median is within the samples' error, and a leader postdates for a delay of the whole round trip. The permitted age is unchanged, so a dishonest leader gains nothing.
Postdating alone failed: added to the clocks' error, it put blocks too far ahead of the physical clocks.

**Cost.** On evenly divided round trips of over 1 s, block times are up to 1.5 s later than before. On such links, a clock's error of up to half of the round trip is neither corrected nor reported.

**A sudden rise.** That fix left gaps of 13 to 17 s after a sudden rise to such a delay. The rise ends the term within 3 s. The next leader had just measured a round trip of 2.7 s, but its smoothed estimate was still 70 ms,
since a sample may only quadruple it. So its first proposal was not postdated, arrived too old, and cost another term.
A term's first proposal is now postdated by the quorum's latest samples, up to the supported 3 s. Later proposals are not: a busy peer also yields one long sample, and a jump of the block time would shorten a solve's deadlines.
The longest gap in 12 simulated cases fell from 16.9 to 8.1 s, where a block takes 5.4 s anyway. It was not rerun with real processes, which had shown 13 s.
The cost is that a term's first block can be dated up to 2 s ahead, if a validator that the quorum needs has just paused.

**Test.** `tests/simulator/test_clocks.py`: `test_delay_in_one_direction_neither_moves_a_right_clock_nor_halts_the_ledger` and `test_sudden_delay_in_one_direction_stalls_no_block`.
