"""Simulated Modbus devices at the addresses in the configs of real agents and meter services."""
