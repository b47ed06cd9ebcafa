# A feeder's slack set a price of 256

**Found by** the seeded districts of `tests/market/random_districts.py`.

**Symptom.** A feeder whose flow was 121 W above the solve's aim, but within its limit, got a price of 256 instead of 0.67 in every solve.
Its generator was silent. A correction of the grid's limit did the same to a rigid feeder at its limit, or failed by 479 W.

**Cause.** A solve aims 0.05% below a feeder's limit. Sites that could not leave that slack raised the price to its maximum.
In a correction, a full feeder's margin left no room for the slack.

**Fix.** A balanced solve with such a flow at a scarcity price is retried with an eighth of the slack. A correction's margin
leaves the slack and 100 W to a feeder that needs no relief.

**Cost.** One more attempt, also once when a real cost first makes a feeder scarce. A rigid flow in the last eighth, or in the last 100 W, still counts as scarce.

`test_brief_step_costs_the_same_whether_or_not_its_feeder_is_given_up` had passed only because this price offset a saving of 5.8. It now expects that saving, within the same 2%.

**Tests.** `tests/market/test_correction_grid_limit.py`, the two tests of scarcity prices, and `tests/market/test_random_districts.py`.
