# A lost state directory lost a counter's overflows

**Found** as a known issue of 0.4.0.

**How it showed.** A meter's service continues a counter that overflows at another value than 2^32 Wh, such as one of 0.1 Wh at 429 MWh. Without its state directory it signed the bare register, which the ledger took for a fall. The meter was then suspended until its owners signed a service record.

**Cause.** The service derived the count from its last signed reading. The ledger had that too, but nothing told the service in which block.

**Fix.** The rejection of an implausible reading names the height of the meter's last accepted one. The service reads its own entries there, and takes the count if the device's value then follows within the rating (`meter/lost_counts.py`). The ledger sees a glitch that has ended.
Letting the ledger follow such overflows would hide rollbacks: it does not know the modulus, and after a long gap a small one explains any fall.

**Still open.** A gateway that signs bare values for over 90 minutes before it reaches the ledger is still suspended.

**Test.** `tests/meter/test_register_history.py::test_count_of_overflows_survives_a_lost_state_directory_but_hides_no_reset`.

**Expected failure.** `test_lost_count_of_overflows_suspends_no_meter_that_signs_offline_for_hours` in `tests/meter/test_register_history.py`.
