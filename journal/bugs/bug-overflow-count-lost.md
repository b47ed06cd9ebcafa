# A lost state directory loses a counter's overflows

**Open.** A meter's service continues a counter that overflows at another value than 2^32 Wh, such as one of 0.1 Wh at 429 MWh. It derives the count from its last signed reading.
Without its state directory it signs the bare register, which the ledger takes for a fall. The meter is then suspended until its owners sign a service record.

The ledger has the last registers, but no read returns them to a meter's key without searching the blocks. Such a read would fix this.

Test: `tests/meter/test_counters.py::test_count_of_overflows_survives_a_lost_state_directory`.
