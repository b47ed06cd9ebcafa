"""A validator of a `gridquorum trial` that is faulty for most of each period of the wall clock.

    python -m benchmarks.faulty_validator CONFIG MODE FAULTY_COUNT

The faults end and begin again, so that clients return to these relays, and their terms come up.
"""

import asyncio
import os
import sys
import time
from pathlib import Path
from types import SimpleNamespace

import uvloop

from gridquorum.network import SystemClock
from gridquorum.protocol.payloads import Reading
from gridquorum.simulation import control
from gridquorum.simulation.byzantine.censor import Censor
from gridquorum.simulation.worker.validator_faults import FAULT_BY_MODE
from gridquorum.simulation.worker.validator_host import SimulatedValidator
from gridquorum.validator.hosting.config import load_validator_setup

PERIOD_S, FAULT_S = 131, 121
MODES = (
    "censor_readings",
    "delay",
    "withhold",
    "pause",
    "equivocate",
    "censor",
    "partition",
    "forge",
    "corrupt_tags",
    "crash",
)


class ReadingCensor(Censor):
    """Drops every reading that it is to relay, and proposes no batch with one."""

    def _is_target(self, entry):
        return isinstance(entry.payload, Reading)


def get_remaining_fault_s(start_s, time_s):
    """Return 0 between two faults. The first begins at `start_s`."""
    return max(FAULT_S - (time_s - start_s) % PERIOD_S, 0) * (time_s >= start_s)


async def run_faults(validator, request, start_s):
    while True:
        await asyncio.sleep(0.05)
        if not (remaining_s := get_remaining_fault_s(start_s, time.time())):
            continue
        if request.mode == "crash":
            os._exit(1)
        elif request.mode == "pause":
            time.sleep(remaining_s)
        else:
            validator.start_fault(request)
            await asyncio.sleep(remaining_s)
            validator.end_fault(request.event)


async def run_validator(setup, mode, faulty_count):
    start_s, genesis = setup.genesis.first_interval * 900, setup.genesis
    if mode == "crash":
        await asyncio.sleep(get_remaining_fault_s(start_s, time.time()))
    seeds = setup.signing_key.seed, setup.tls_key.seed
    start = control.StartValidator(setup.index, 0, genesis, *seeds, control.Disk.INITIALIZED)
    host = SimpleNamespace(clock=SystemClock(), notify=lambda _: None)
    validator = SimulatedValidator(host, start, setup.data_directory, setup.listen_host)
    sites = tuple(range(len(genesis.sites) - 1, 0, -10))
    request = control.StartFault(0, mode, sites, tuple(range(faulty_count)))
    await asyncio.gather(validator.run(), run_faults(validator, request, start_s))


if __name__ == "__main__":
    FAULT_BY_MODE["censor_readings"] = ReadingCensor
    uvloop.run(run_validator(load_validator_setup(Path(sys.argv[1])), sys.argv[2], int(sys.argv[3])))
