# A high value in several readings suspended an exact meter

**Found by** the project's own records.

**How it showed.** Five readings were 2 kWh high, within the rating. The return to the true values was flagged as a rollback.

**Cause.** Only the last believed reading could be taken back.

**Fix.** The ledger remembers each register's largest *spike* of the last 90 minutes: one step's excess over the powers on both sides. One fall that loses at most 125% of it is believed. The same holds for the last step's excess over the power before it, since a new interval's power could fit a high boundary reading by chance.

**Cost.** A real spike that is rolled back has the same registers, so that rollback raises no flag. It gains about one step at most, as a meter that stands still does, and the gap checks see both. Each meter has 96 more bytes of state.

**Tests.** `tests/market/test_honest_meters.py`: `test_high_value_in_several_believed_readings_has_no_lasting_effect` and the two tests after it.
