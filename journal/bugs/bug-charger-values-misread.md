# Chargers' meter values were misread or dropped

**Found by** the tester of public reports, a model.

**Symptom.** The building's power at `Inlet`, or one value of a lifetime register, took 95 kW from another vehicle. A transaction id of 0, or a constant power of 0, hid a slow vehicle.

**Cause.** The first value of any location was used, an impossible register step was clipped, another id dropped the message, and a stated power always won.

**Fix.** The outlet's values win. `PowerMeter` discards an implausible step until a second value confirms it, prefers a register that contradicts the stated power, and derives a power only over a span that its resolution allows. An unknown id's values count if they are later than the transaction's start.

**Test.** `test_unused_fields_a_placeholder_id_and_inlet_values_hide_no_power` in `tests/chargers/test_quirks.py`. `tests/chargers/test_closed_loop.py`.

**Cost.** A register in whole kWh gives a power only every 12.5 kWh.
