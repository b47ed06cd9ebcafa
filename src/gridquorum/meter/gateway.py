"""Runs a meter's service with its devices, or its HTTP and MQTT inputs."""

import asyncio
import logging
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import Annotated, Final

import msgspec
from msgspec import UNSET, Meta, UnsetType

from gridquorum.client import DistrictMonitor, Verifier
from gridquorum.config.durable_files import lock_directory, sync_directory
from gridquorum.config.key_files import KeyRole
from gridquorum.config.secret_files import ensure_token
from gridquorum.config.times import Timestamp, convert_to_ms
from gridquorum.config.toml_files import read_toml
from gridquorum.equipment.factory import create_drivers
from gridquorum.equipment.poller import Poller
from gridquorum.health.clock import CLOCK_FILE_NAME
from gridquorum.health.problems import ProblemLog, ProblemSource, collect_problems, format_problems
from gridquorum.health.status_socket import serve_status
from gridquorum.health.systemd import notify_ready
from gridquorum.local_io.http import (
    TOKEN_FILE_NAME,
    create_local_application,
    load_certificate,
    serve_application,
)
from gridquorum.local_io.messages import decode_message
from gridquorum.local_io.mqtt import MqttInput, MqttSession
from gridquorum.local_io.tasks import convert_disk_errors, run_tasks
from gridquorum.meter.config import MeterConfig
from gridquorum.meter.lost_counts import CountRestorer
from gridquorum.meter.polling import MAX_REGISTER_WH, SampleAssembler, check_devices, load_pins
from gridquorum.meter.sample_gate import SampleGate, SampleHandler
from gridquorum.meter.service import MeterService, MeterStatus
from gridquorum.meter.service_records import RegisterTracker, follow_service_records
from gridquorum.network import Clock
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.registers import REGISTER_NAMES

MAX_INPUT_BYTES: Final = 1 << 20
INPUT_NAME: Final = "registers"
STATUS_PERIOD_S: Final = 1.0

RegisterWh = Annotated[float, Meta(ge=0, le=MAX_REGISTER_WH)]

_logger: Final = logging.getLogger(__name__)


class Registers(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Cumulative values. Only those of a market that the card does not rate may be missing."""

    electricity_drawn_wh: RegisterWh | UnsetType = UNSET
    electricity_supplied_wh: RegisterWh | UnsetType = UNSET
    heat_drawn_wh: RegisterWh | UnsetType = UNSET
    heat_supplied_wh: RegisterWh | UnsetType = UNSET
    # By default the time of arrival.
    time: Timestamp | None = None


async def run_meter(config_path: Path, clock: Clock) -> None:
    """Run until cancelled. Any error that is not an input's ends the run."""
    config = read_toml(config_path, MeterConfig)
    devices = config.get_devices()
    if not (devices or config.http or config.mqtt):
        raise InputError(
            f"{config_path}: add [http] or [mqtt], by which the register values arrive, "
            "or a device to poll as [electricity] or [heat]"
        )
    credentials = config.load_credentials(config_path, KeyRole.METER)
    card = config.load_card(config_path, credentials)
    if devices:
        check_devices(str(config_path), devices, card)
    drivers = create_drivers(str(config_path), devices)
    chain_base_path = config.get_chain_base_path(config_path)
    directory = chain_base_path.parent
    with convert_disk_errors(directory, "gridquorum-meter"):
        directory.mkdir(0o700, parents=True, exist_ok=True)
        sync_directory(directory.parent)
        with lock_directory(directory):
            verifier = Verifier(credentials.genesis, credentials.read_handovers())
            monitor = DistrictMonitor(verifier, credentials.key, clock, directory / CLOCK_FILE_NAME)
            await monitor.poll_validators()
            service = MeterService(credentials, chain_base_path, monitor, card)
            gate = SampleGate(monitor, service.add_sample)
            # The monitor logs its own problems.
            problem_sources = [service.list_problems]
            accept = partial(accept_registers, gate.add_sample, rating_w=card.rating_w)
            handlers = {INPUT_NAME: _refuse_registers if devices else accept}
            get_status = partial(_get_status, service, monitor, problem_sources)
            tasks = [monitor.run(), gate.run(), service.submit_readings(monitor)]
            tasks += [serve_status(directory, get_status), _log_problems(problem_sources)]
            trackers: list[RegisterTracker] = [service]
            tasks.append(follow_service_records(verifier, credentials.key, trackers))
            if devices:
                assembler = SampleAssembler(
                    devices, card, monitor, gate.add_sample_or_warn, service.get_last_signed()
                )
                service.get_reference = assembler.get_reference
                trackers.append(assembler)
                tasks.append(CountRestorer(verifier, credentials.key, service, assembler).follow_rejections())
                poller = Poller(
                    drivers, load_pins(chain_base_path, devices).guard_handler(assembler.add_snapshot)
                )
                problem_sources.append(poller.list_problems)
                tasks.append(poller.run())
            if config.mqtt:
                # A message that a broker had queued would get the wrong time of arrival.
                inputs = {name: MqttInput(handler) for name, handler in handlers.items()}
                public_key = credentials.key.public_key
                session = MqttSession(config.mqtt, config_path, public_key, inputs, is_persistent=False)
                problem_sources.append(session.list_problems)
                tasks += [session.run(), _publish_status(get_status, session)]
            if config.http:
                token, outputs = ensure_token(directory / TOKEN_FILE_NAME), {"status": get_status}
                application = create_local_application(token, handlers, outputs, MAX_INPUT_BYTES)
                if certificate := load_certificate(config.http, config_path):
                    problem_sources.append(certificate.list_problems)
                tasks.append(serve_application(application, token, config.http, certificate))
            else:
                notify_ready()
            _logger.info("waiting for register values; the state is in %s", directory)
            await run_tasks(tasks)


def accept_registers(add_sample: SampleHandler, source: str, data: bytes, rating_w: Sequence[int]) -> None:
    if len(data) > MAX_INPUT_BYTES:
        raise InputError(f"{source}: the input exceeds {MAX_INPUT_BYTES >> 20} MiB")
    *values, time = msgspec.structs.astuple(decode_message(source, data, Registers))
    for index, name in enumerate(REGISTER_NAMES):
        # A forgotten register would be billed as 0.
        if values[index] is UNSET and rating_w[index // 2]:
            raise InputError(f"{source}: missing key `{name}`, whose market the meter's card rates")
    add_sample(time and convert_to_ms(time), [0 if value is UNSET else round(value) for value in values])


def _refuse_registers(source: str, data: bytes) -> None:
    """Values from two sources would alternate, and look like glitches."""
    raise InputError(f"{source}: this service polls its meter, so it takes no register values")


def _get_status(service: MeterService, monitor: DistrictMonitor, sources: list[ProblemSource]) -> MeterStatus:
    problems = format_problems(collect_problems([monitor.list_problems, *sources]))
    return msgspec.structs.replace(service.get_status(), problems=problems)


async def _log_problems(sources: list[ProblemSource]) -> None:
    log = ProblemLog(_logger)
    while True:
        log.log_changes(collect_problems(sources))
        await asyncio.sleep(STATUS_PERIOD_S)


async def _publish_status(get_status: Callable[[], MeterStatus], session: MqttSession) -> None:
    while True:
        session.set_outputs({"status": get_status()})
        await asyncio.sleep(STATUS_PERIOD_S)
