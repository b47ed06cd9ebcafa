"""Reads meters over Modbus and P1. Only `modbus_bus` and P1's serial port need the extra `equipment`."""
