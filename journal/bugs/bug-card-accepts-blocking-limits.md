# `card site` signed a limit under which a load could never run

**Found by** the files tester, a model.

**How it showed.** A fixed load of 240 kW behind 0.4 kW got its card.

**Cause.** Only a limit of exactly 0 was checked.

**Fix.** The card gets the forecasts' check of the limits, for every market whose devices have constant powers.

**Cost.** None.

**Test.** `test_connection_limits_must_let_each_device_run`.
