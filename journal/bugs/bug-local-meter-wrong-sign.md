# A register map's wrong sign misled the site limiter after each start

**Found by** [the new-user trial](../hub-trial.md).

**How it showed.** With `power_w` negative for draw, the limiter saw an export for 17 polls, and so moved devices away from the limit.

**Cause.** A register map's sign began with 16 votes, as if it were known.

**Fix.** A map with both energy registers begins with no vote, like a SunSpec meter, and has no power until those change. One vote then decides,
so a change of the registers no longer votes if the power has had both signs since the previous change.

| Option | Why not |
| --- | --- |
| Use the map's sign until the first vote | A wrong sign would still apply until a coarse register changes |
| Store the votes | The first start would stay wrong, and an edit of the map would have to discard them |

**Cost.** A correct map also waits after each start: one poll with steps of 1 Wh, and up to 36 s with steps of 1 kWh at 100 kW. If its registers never change, the limiter never acts, and no problem reports that.

**Limit.** A map without both energy registers cannot be verified, so its sign is used as it stands.

**Test.** `tests/deployment/test_local_meter.py`.

**Frozen registers.** A map whose energy registers never change never verified the sign, so the limiter never acted, and nothing said so. After 5 minutes with a power other than 0, the status now has the problem `local_meter_unverified`.
Test: `test_frozen_energy_registers_are_a_problem_until_they_change`.
