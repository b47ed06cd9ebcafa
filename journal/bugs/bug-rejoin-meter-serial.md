# A rejoined site's meter could never be exchanged

**Found by** the operator tester, a model.

**How it showed.** `member exchange-meter` said that the serial names 2 meters.

**Cause.** It counted the meters of sites that had left, and had no other way to name one.

**Fix.** A site that has left counts only if no other meter has the serial, and `--holder` names the site or feeder. Refusing a repeated serial in a join would let a feeder's owner block that join.

**Cost.** None.

**Test.** `test_every_meter_with_a_repeated_serial_can_be_named`.
