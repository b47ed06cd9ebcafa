# A gap across midnight was billed at yesterday's price

**Found by** the money tester, a model.

**How it showed.** A gateway was down from 18:00 to 02:15. Of 600 kWh that its site drew at 0.50 after midnight, 436 were billed as a `correction` at 0.10, and the neighbour paid the difference of 146.75.

**Cause.** The interpolation spread the excess over the whole gap, including the final day. The substitution moved energy only within the open day, so it could not take that part back.

**Fix.** The late energy is one more part of the gap: it takes whatever the gap's open intervals do not offset (`reconciliation/substitution.py`). The total stays that of the registers.
Moving only towards zero was not enough: after a day with a case nothing is substituted, so the excess of that day must move into the late energy. Beside a second silent meter the late energy only shrinks, since the residual may be the other's.
`statement` takes the late energy of such a gap from the bill, and checks the sum against the next day's anchors.

**Still open.** Two silent meters of one balance share its residual by their slack, so each gets part of the other's excess. A neighbour that has moved its own draw within the gap gives the same readings, as `test_silent_neighbour_that_moves_its_own_draw_has_the_same_readings` shows, so any rule bills one of those two districts wrongly.

**Test.** `tests/final_run/test_late_energy.py::test_gap_across_the_end_of_a_day_bills_each_interval_its_own_energy`.
