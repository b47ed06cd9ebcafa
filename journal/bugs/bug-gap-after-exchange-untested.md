# A silence that begins with a meter's exchange was never tested for a gap

**Found by:** service records with mistyped registers, compared with the physical truth.

**Symptom:** An exchange stated an opening register that was 9,000 kWh too low. The new meter's readings were rejected for two hours, until its rating could explain the jump.
The site was then billed those 9,000 kWh, its feeder shared them as negative losses, and no case opened. Likewise, a new meter that is silent for five hours and counts half of that energy
opens a case if its silence begins after the exchange's interval, and none if it begins in it.

**Cause:** `_create_series` marks an installation's last interval `is_lost`, even if a record states its closing registers. `combine_series` merges that with the successor's series, and `check_balances`
keeps a meter lost until its run of inexact intervals ends. So the slack of that whole run is spent, and the reading that ends it withdraws none.

**Two small changes would have been wrong.**

- Ending `is_lost` after one interval would accuse honest meters. The later intervals' errors sum to the opposite of the first one's, whose slack is gone.
- Not marking an installation that has closing registers would also drop the slack for its last rounding error. A departure's closing registers can be interpolated, so they are not exact either.

**Fix:** Open slack belongs to an installation. The slack of the exchange's interval is spent for the old one, and also kept open for the new one, so a series needs no column for each. At most that one interval is untested.
The old one's earlier slack is withdrawn if a record states its closing registers, and spent otherwise. That closes the mirror case, which nobody had reported: a silence that ends with an exchange was not tested either.

**A related bug is closed.** Closing registers that could follow no reading were a chain by themselves if the installation had no opening ones, as on a founder's first day.
The final run then discarded all of its readings, and billed estimates. They now bind only a chain of two samples or more (`_select_chain`).

**Tests:** `tests/final_run/test_meters.py`: `test_false_energy_between_a_record_and_a_reading_opens_a_case`, `test_silence_around_an_honest_exchange_opens_no_case`
and `test_closing_registers_that_follow_no_reading_discard_none`.
