# A small low value in several readings suspends a meter

**Found by** the bills tester, a model.

**How it shows.** At 30 kW, a register is 1,024 Wh low in three readings, and then true again. The meter is flagged `meter_rollback`.

**Cause.** The low values pass the base before the glitch ends. Until then they are exactly the readings of a small rollback, and `_continues_glitch` decides at that reading.

**Failed attempt.** Refusing those readings instead, as a longer glitch, failed ten tests of real rollbacks, and this bug's test too.

**Still open.** A fix would have to believe the readings, and withhold the flag until a later rise could have undone the fall.

**Test.** `tests/market/test_honest_meters.py`, `test_small_low_value_in_several_readings_has_no_lasting_effect`, which is expected to fail.
