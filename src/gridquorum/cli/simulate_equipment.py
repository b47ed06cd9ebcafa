"""`gridquorum simulate-equipment`: Modbus devices for trying agents and meters without hardware."""

from gridquorum.cli.services import ConfigPath, LogFormat, LogFormatOption, run_service


def run_simulate_equipment(config_path: ConfigPath, log_format: LogFormatOption = LogFormat.TEXT) -> None:
    """Serve the Modbus devices that sites' and meters' configs name, on loopback, until SIGTERM or SIGINT."""
    from gridquorum.health.clock import BootClock
    from gridquorum.simulation.equipment.service import run_simulator

    run_service(run_simulator(config_path, BootClock()), log_format)
