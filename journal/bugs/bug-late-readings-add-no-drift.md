# Drift in late readings was never repaid

**Found by** a comparison of the manual with the district's requirements, by a model. The manual stated it as a limit.

**Symptom.** If a meter's readings arrived after their interval's bill, the next bill charged the deviation, but no shift repaid it. It was not even published as written off. A site that was cut off for half an hour left all of that time's error with the utility.

**Cause.** `count_drift` compares readings with the positions, and those of a settled interval are gone.

**Fix.** The bill that corrects an estimate also adds that energy to the drift, within the meter's cap, and the next solve spreads it. Intervals without a plan add none, as with timely readings. The promise checker now requires each bill's corrections in the drift.

**Cost.** Such drift starts no solve, since it says nothing about the present power. What passes the meter's cap stays written off, because a later interval's meters cannot confirm it. A site that withholds its readings gains no influence: the cap is the same.

**Second fix.** The tester of the fixes of bills, a model, found that this counted some drift twice: 20 kWh for 10, if a meter's outage ended within two minutes after a quarter-hour, or a jump at a boundary was held. Such a span adds its drift when it arrives, but is billed as a correction. An estimate now records whether believed readings already covered it, and then adds none.

**Test.** `tests/market/test_late_drift.py`.
