# An open `meter_silent` case did not show its meter's suspension

**Found by** the operator tester, a model.

**How it showed.** After an upgrade, the dashboard told a suspended meter's owner to reconnect it.

**Cause.** A flag got [`is_suspended`](bug-suspended-meter-gets-wrong-remedy.md) only when it was raised. Earlier releases' flags lack it, as did that of a meter that was suspended later.

**Fix.** Each settlement adds it to an open case whose meter is suspended.

**Cost.** The remedy is wrong until the next bills, for about 15 minutes.

**Test.** `tests/market/test_silent_meter_case.py`.
