# A large theft is not secured while no site is named

**Found by** the author of the fix for [dropped suspects](bug-thief-dropped-from-suspects.md), a model.

**How it shows.** A thief bids as it meters, so its case names no site. Its hold stops at its base collateral while the gap grows. If its bypass exceeds both its unused connection and half of its metered load, it is no suspect and has nothing held.

**Cause.** `compute_suspect_hold` caps a suspect's hold, and `attribute_gap` excludes sites that are too small for the gap.

**Still open.** Such a thief [has the readings of an honest site beside a false check meter](bug-honest-suspects-held.md), where the failed attempts are listed. Without the two bounds, one false meter could have any amount held from every site of its feeder. The case freezes the thief's collateral, and a ruling charges it the whole gap, but it can default on that.

**Since holds became payout blocks,** no suspect and no named site is asked to pay before a ruling. The block has no cap, so a thief can withdraw nothing that the gap needs, but nothing beyond its deposit is collected. That is less than the hold secured for a named thief, and a prompt ruling is the remedy.

**Tests.** `tests/market/test_honest_members.py`: `test_bypass_has_the_readings_of_a_false_check_meter_and_opens_a_case_that_bills_nobody` shows the twins, so this is a [limit of the design](../../docs/limits.md#theft-beyond-the-deposit).
