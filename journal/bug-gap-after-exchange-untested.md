# A silence that begins with a meter's exchange is never tested for a gap (open)

**Found by:** service records with mistyped registers, compared with the physical truth.

**Symptom:** An exchange stated an opening register that was 9,000 kWh too low. The new meter's readings were rejected for two hours, until its rating could explain the jump.
The site was then billed those 9,000 kWh, its feeder shared them as negative losses, and no case opened. Likewise, a new meter that is silent for five hours and counts half of that energy
opens a case if its silence begins after the exchange's interval, and none if it begins in it.

**Cause:** `_create_series` marks an installation's last interval `is_lost`, even if a record states its closing registers. `combine_series` merges that with the successor's series, and `check_balances`
keeps a meter lost until its run of inexact intervals ends. So the slack of that whole run is spent, and the reading that ends it withdraws none.

**Why it is open:** Two small changes were considered, and neither was built.

- Ending `is_lost` after one interval would accuse honest meters. The later intervals' errors sum to the opposite of the first one's, whose slack is gone.
- Not marking an installation that has closing registers would also drop the slack for its last rounding error. A departure's closing registers can be interpolated, so they are not exact either.

The missing concept is a slack by installation: the old one's is spent, and the new one's stays open.

**Bound:** It needs a service record, which the feeder's owner or a quorum signs, and it ends with the meter's next valid reading. An [adjustment](../docs/audit.md#adjustments) can repair the bills.

**A related bug is closed.** Closing registers that could follow no reading were a chain by themselves if the installation had no opening ones, as on a founder's first day.
The final run then discarded all of its readings, and billed estimates. They now bind only a chain of two samples or more (`_select_chain`).

**Tests:** `tests/final_run/test_meters.py`: `test_false_energy_in_a_silence_after_an_exchange_opens_a_case`, which is expected to fail for a silence from the exchange on,
and `test_closing_registers_that_follow_no_reading_discard_none`.
