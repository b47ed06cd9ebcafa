"""Initializes a site's state directory, and runs its agent with the configured gateways."""

import asyncio
from collections.abc import Iterator
from contextlib import closing, contextmanager

from gridquorum.client import DistrictMonitor, Verifier
from gridquorum.common.runtime import tune_runtime
from gridquorum.config.durable_files import create_directory, lock_directory, sync_directory
from gridquorum.config.roster_file import write_roster_file
from gridquorum.config.secret_files import ensure_token
from gridquorum.health.clock import CLOCK_FILE_NAME
from gridquorum.health.status_socket import serve_status
from gridquorum.health.systemd import notify_ready
from gridquorum.kernels import load_kernels
from gridquorum.local_io.full_disk import deliver_readings_on_full_disk
from gridquorum.local_io.http import TOKEN_FILE_NAME
from gridquorum.local_io.proof_store import remove_stored_proofs
from gridquorum.local_io.tasks import convert_disk_errors, run_tasks
from gridquorum.network import Clock, SystemClock
from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.errors import BlocksDiscardedError, InputError
from gridquorum.site.agent_store import FileSolveStore
from gridquorum.site.control.records import SiteRecord, read_site_record, write_site_record
from gridquorum.site.live.config import SiteSetup
from gridquorum.site.live.equipment.drivers import SiteEquipment
from gridquorum.site.live.equipment.gateway import EquipmentGateway
from gridquorum.site.live.file_gateway import FileGateway
from gridquorum.site.live.http_gateway import serve_http
from gridquorum.site.live.mqtt_gateway import MqttGateway
from gridquorum.site.live.ocpp_gateway import OcppGateway, prepare_depot
from gridquorum.site.live.site import LiveSite
from gridquorum.site.scipy_loading import load_scipy, uses_scipy_regularly


def initialize_site(setup: SiteSetup) -> None:
    SiteEquipment.from_setup(setup).create_drivers()  # Checks their tables.
    directory = setup.state_directory
    create_directory(directory, 0o700)
    sync_directory(directory.parent)
    solve_name = _get_solve_file_name(setup, setup.key.public_key)
    own_names = {_get_solve_file_name(setup, key) for key in setup.members.site_signers[setup.index]}
    names = {path.name for path in directory.glob("solve-*")}
    if solve_name in names or not names <= own_names:
        raise InputError(
            f"{directory}: already initialized; use `gridquorum site run` or, for another site or district, "
            "a new `state_directory`"
        )
    ensure_token(directory / TOKEN_FILE_NAME)
    if setup.config.ocpp:
        prepare_depot(setup, setup.config.ocpp, SystemClock())
    # With a new bidding key, the site keeps its readings, forecast, overrides and outages.
    if not names:
        write_site_record(directory, SiteRecord())
        remove_stored_proofs(directory)
    write_roster_file(directory, setup.members)
    FileSolveStore.create(directory / solve_name).close()


async def run_site(setup: SiteSetup, clock: Clock) -> None:
    """Run until cancelled. Any error that is not an input's ends the run."""
    directory = setup.state_directory
    solve_path = directory / _get_solve_file_name(setup, setup.key.public_key)
    if not solve_path.exists():
        raise InputError(
            f"{directory}: not initialized for this site and genesis; run `gridquorum site init`"
        )
    with (
        convert_disk_errors(directory, "gridquorum-site"),
        lock_directory(directory),
        _follow_recovery(setup),
        closing(FileSolveStore(solve_path)) as store,
    ):
        verifier = Verifier(setup.genesis, setup.handovers)
        async with deliver_readings_on_full_disk(directory, verifier, setup.key):
            load_kernels(directory, "gridquorum.site")
            if uses_scipy_regularly(setup.specification):
                load_scipy()
            monitor = DistrictMonitor(verifier, setup.key, clock, directory / CLOCK_FILE_NAME)
            await monitor.poll_validators()
            with closing(LiveSite(setup, store, monitor, monitor)) as site:
                tune_runtime()
                await _run_tasks(site, monitor)


async def _run_tasks(site: LiveSite, monitor: DistrictMonitor) -> None:
    config = site.setup.config
    files = config.files and FileGateway(site, site.setup.resolve_path(config.files.directory))
    equipment = EquipmentGateway(site, monitor)
    mqtt = config.mqtt and MqttGateway(site, config.mqtt)
    ocpp = config.ocpp and OcppGateway(site, config.ocpp, monitor)
    tasks = [
        monitor.run(),
        serve_status(site.setup.state_directory, site.get_status),
        site.keep_time(),
        site.submit_readings(),
        site.read_ledger(),
        site.deviations.run(monitor.verifier, monitor),
    ]

    async def run_gateways() -> None:
        await site.wait_for_first_row()
        async with asyncio.TaskGroup() as gateways:
            gateways.create_task(equipment.run())
            if files:
                gateways.create_task(files.poll_inbox())
                gateways.create_task(files.write_outputs())
            if config.http:
                gateways.create_task(serve_http(site, config.http))
            else:
                notify_ready()
            if ocpp:
                gateways.create_task(ocpp.run())
            if mqtt:
                gateways.create_task(mqtt.run())

    await run_tasks([*tasks, run_gateways()])


@contextmanager
def _follow_recovery(setup: SiteSetup) -> Iterator[None]:
    """Prepare the next start. The proofs go last, so that an interruption leads to the same error again."""
    try:
        yield
    except BlocksDiscardedError as error:
        _forget_blocks(setup, error.height)
        remove_stored_proofs(setup.state_directory)
        raise


def _forget_blocks(setup: SiteSetup, height: int) -> None:
    """The site keeps its inputs and its devices' states, and reads the schedules and the changes again."""
    directory = setup.state_directory
    record = read_site_record(directory)
    record.commitments, record.complete_height, record.correction_bid = [], 0, None
    record.checkpoint, record.earlier_checkpoints = None, []
    record.parameter_changes, record.exit_interval = [], None
    write_site_record(directory, record)
    # A site whose join or key was discarded needs that roster to start, until the change is approved again.
    surviving = setup.members.rewind(height)
    if any(card.bidding_key == setup.key.public_key for card in surviving.sites):
        write_roster_file(directory, surviving)


def _get_solve_file_name(setup: SiteSetup, key: PublicKey) -> str:
    """The name keeps one site or district from running on the state of another."""
    return f"solve-{setup.genesis.fingerprint[:8].hex()}-{key[:8].hex()}"
