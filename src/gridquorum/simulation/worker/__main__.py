"""The worker that a launcher starts on its own machine: ROLE LAUNCHER_PORT DATA_DIRECTORY."""

import sys
from pathlib import Path

from gridquorum.config.process_settings import prepare_environment

prepare_environment()

from gridquorum.simulation.control import Role  # noqa: E402
from gridquorum.simulation.errors import SimulationError  # noqa: E402
from gridquorum.simulation.worker.supervisor import LOOPBACK_HOST, Worker  # noqa: E402

role, port, directory = sys.argv[1:]
try:
    Worker((LOOPBACK_HOST, int(port)), Role(role), LOOPBACK_HOST, Path(directory), first_port=0).run(0)
except SimulationError:
    sys.exit(1)  # The launcher has ended, so nobody reads a message.
