# A late correction counts from its start

**Found by** the tester of a live district's record, a model.

**How it showed.** After a pause of 10 minutes, an agent's set-points charged a 100 kWh store to 136 kWh.

**Cause.** With the plan behind its bid, the agent recorded the states at the correction's start, however much later it adopted the row.

**Fix.** A correction that is adopted after its start keeps the present states, as any other late row does.

**Test.** `test_late_correction_applies_only_from_its_adoption`.

**Cost.** Later set-points can be cut below the row, where the store lacks what the correction had planned.
