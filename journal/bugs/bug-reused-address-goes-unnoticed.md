# A register map does not notice another device at its address

**Found** as a known issue of 0.4.0.

**How it shows.** A device with another serial number answers at the address, and its values are used as the first one's.

**Cause.** `serial_registers` is optional, and plain Modbus has nothing else that identifies a device.

**Still open.** No fix was tried. Requiring the key would exclude devices that have no such registers. The test's two devices give the same answer to every request that the config names, and Modbus's optional device identification has a model but no serial number.

**Test.** `test_other_device_at_the_address_of_a_register_map_is_not_read` in `tests/equipment/test_poller.py`, an expected failure.
