# A small low value in several readings suspended a meter

**Found by** the bills tester, a model.

**How it showed.** At 30 kW, a register was 1,024 Wh low in three readings, and then true again. The meter was flagged `meter_rollback`.

**Cause.** The low values passed the base before the glitch ended. Until then they are exactly the readings of a small rollback, and the ledger decided at that reading.

**Fix.** Such readings stay refused, like any other glitch, for up to 90 minutes. The glitch ends with a span whose energy differs from both its neighbours' by enough to undo the fall, or from one by the missing energy (`_may_undo_fall`).

**Failed attempts.** Comparing each power with the one before the fall failed ten tests of real rollbacks. Accepting any sufficient change of power missed three of six small rollbacks.

**Not chosen.** Believing the low values would bill their deficit in another interval, and show a gap in both.

**Cost.** A small rollback is flagged only after 90 minutes, which are estimated. It is not flagged if the load has a pulse of its size in that time. The gap checks then see its energy, as they do that of a register that stands still.

**Tests.** `tests/market/test_honest_meters.py`: `test_small_low_value_in_several_readings_has_no_lasting_effect` and the test after it.
