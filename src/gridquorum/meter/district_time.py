"""Dates the one reading of `meter sign --submit`, whose time cannot be corrected after its submission."""

from pathlib import Path

from gridquorum.client import DistrictMonitor, Verifier
from gridquorum.config.client_config import Credentials
from gridquorum.health.clock import CLOCK_FILE_NAME, BootClock


async def read_district_time_ms(credentials: Credentials, state_directory: Path) -> int:
    """Return the time of this call: by the local clock, unless the validators' median differs from it."""
    verifier = Verifier(credentials.genesis, credentials.read_handovers())
    monitor = DistrictMonitor(verifier, credentials.key, BootClock(), state_directory / CLOCK_FILE_NAME)
    start_ms = monitor.get_monotonic_ms()
    await monitor.poll_validators()
    return monitor.get_time_ms() - round(monitor.get_monotonic_ms() - start_ms)
