# A high value in several readings suspended an exact meter

**Found by** the project's own records.

**How it showed.** Five readings were 2 kWh high, within the rating. The return to the true values was flagged as a rollback.

**Cause.** Only the last believed reading could be taken back.

**Fix.** The ledger remembers each register's *spikes* of the last 90 minutes: a step's excess over the power before or after it, plus a quarter, and at most the step. One fall of at most a spike is believed.

**Failed attempt.** The first fix took the excess over the higher of the two powers, and remembered only the largest. The meter tester, a model, showed that a change of the load as the high values began still suspended the meter. It also [let a register run backwards](bug-register-runs-backwards.md).

**Cost.** A real spike or change of the load that is rolled back has the same registers, so a fall by at most one such step raises no flag. It gains no more than a meter that stands still, and the gap checks see both. The ledger keeps the largest spike of each half hour, so after 60 minutes a larger one can have displaced it. Each meter has 288 more bytes of state.

**Tests.** `tests/market/test_honest_meters.py`: `test_high_value_in_several_believed_readings_has_no_lasting_effect` and the two tests after it, and `test_high_values_have_no_lasting_effect_if_the_load_changes_at_their_ends`.
