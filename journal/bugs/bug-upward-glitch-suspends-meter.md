# One high reading suspended an exact meter

**Found by** the money tester, a model.

**How it showed.** One reading was 4,096 Wh high, within the rating. The true ones after it were refused, and then flagged as a rollback.

**Cause.** The believed glitch was the base, and nothing tested whether the refused readings continued the reading before it.

**Fix.** If two readings continue the one before the base, the second is believed, and its step may be negative. It is still a rollback if the power afterwards fits the base eight times better.

**Failed attempt.** The first version accepted any refused reading at or above the previous base. A rollback of three steps then passed once the register had climbed back, so only the first refused reading counts.

**Cost.** A rollback by less than one reading's step passes if the load changes with it; a meter that stands still gains as much, and the gap checks see both. [A later fix](bug-lasting-high-value-suspends-meter.md) covers a high value in several readings.

**Test.** `tests/market/test_honest_meters.py`, `test_one_high_reading_within_the_rating_has_no_lasting_effect` and `test_rollback_is_flagged`.
