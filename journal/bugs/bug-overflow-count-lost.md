# A lost state directory lost a counter's overflows

**Found** as a known issue of 0.4.0.

**How it showed.** A meter's service continues a counter that overflows at another value than 2^32 Wh, such as one of 0.1 Wh at 429 MWh. Without its state directory it signed the bare register, which the ledger took for a fall. The meter was then suspended until its owners signed a service record.

**Cause.** The service derived the count from its last signed reading. The ledger had that too, but nothing told the service in which block.

**Fix.** The rejection of an implausible reading names the height of the meter's last accepted one. The service reads its own entries there, and takes the count if the device's value then follows within the rating (`meter/lost_counts.py`). The ledger sees a glitch that has ended.
Letting the ledger follow such overflows would hide rollbacks: it does not know the modulus, and after a long gap a small one explains any fall.

**Second fix.** A gateway that had signed bare values for over 90 minutes before it reached the ledger was still suspended, since its whole queue followed the first rejection. A service that polls now submits one reading after its start.
If that is implausible, the others wait for the check, and are signed again with the overflows. The chain's file has the amounts first, so a crash repeats the change. Dropping the queue would have kept the total, but lost the intervals.

**Cost.** The second reading after a start waits for the first one's receipt, and after a glitch for one read. If that read or the device fails for 2 minutes, the queue goes on as it is.

**Test.** `tests/meter/test_register_history.py::test_count_of_overflows_survives_a_lost_state_directory_but_hides_no_reset`.

**Second test.** `test_lost_count_of_overflows_suspends_no_meter_that_signs_offline_for_hours` in `tests/meter/test_register_history.py`.
