"""Initializes a site's state directory, and runs its agent with the configured gateways."""

import asyncio
import errno
from contextlib import closing
from typing import Any

from gridquorum.config.durable_files import lock_directory, sync_directory
from gridquorum.config.roster_file import write_roster_file
from gridquorum.config.secret_files import ensure_token
from gridquorum.network import Clock
from gridquorum.protocol.errors import InputError, ServiceError
from gridquorum.site.agent_store import FileSolveStore
from gridquorum.site.live.config import SiteSetup
from gridquorum.site.live.file_gateway import FileGateway
from gridquorum.site.live.http_gateway import TOKEN_FILE_NAME, serve_http
from gridquorum.site.live.mqtt_gateway import MqttGateway
from gridquorum.site.live.records import SiteRecord, write_site_record
from gridquorum.site.live.site import LiveSite


def initialize_site(setup: SiteSetup) -> None:
    directory = setup.state_directory
    directory.mkdir(0o700, parents=True, exist_ok=True)
    sync_directory(directory.parent)
    if any(directory.glob("solve-*")):
        raise InputError(
            f"{directory}: already initialized; use `gridquorum site run` or, for a new bidding key, "
            "a new `state_directory`"
        )
    ensure_token(directory / TOKEN_FILE_NAME)
    write_site_record(directory, SiteRecord())
    write_roster_file(directory, setup.members)
    FileSolveStore.create(directory / _get_solve_file_name(setup)).close()


async def run_site(setup: SiteSetup, clock: Clock) -> None:
    """Run until cancelled. Any error that is not an input's ends the run."""
    directory = setup.state_directory
    solve_path = directory / _get_solve_file_name(setup)
    if not solve_path.exists():
        raise InputError(
            f"{directory}: not initialized for this site and genesis; run `gridquorum site init`"
        )
    try:
        with (
            lock_directory(directory),
            closing(FileSolveStore(solve_path)) as store,
            closing(LiveSite(setup, store, clock)) as site,
        ):
            await _run_tasks(site)
    except OSError as error:
        cure = "check the disk's space and permissions"
        if error.errno == errno.EROFS:
            cure = "under the systemd unit, use a directory below /var/lib/gridquorum-site"
        raise ServiceError(f"{error.filename or directory}: {error.strerror}; {cure}") from error


async def _run_tasks(site: LiveSite) -> None:
    loop, config = asyncio.get_running_loop(), site.setup.config
    failure: asyncio.Future[None] = loop.create_future()

    def handle_exception(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        if "exception" in context and "transport" not in context and not failure.done():
            failure.set_exception(context["exception"])
        else:
            loop.default_exception_handler(context)

    files = config.files and FileGateway(site, site.setup.resolve_path(config.files.directory))
    mqtt = config.mqtt and MqttGateway(site, config.mqtt)
    loop.set_exception_handler(handle_exception)
    try:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(site.keep_time())
            tasks.create_task(site.submit_readings())
            if files:
                tasks.create_task(files.poll_inbox())
                tasks.create_task(files.write_outputs())
            if config.http:
                tasks.create_task(serve_http(site, config.http))
            if mqtt:
                tasks.create_task(mqtt.run())
            await failure
    except ExceptionGroup as group:
        raise group.exceptions[0] from None


def _get_solve_file_name(setup: SiteSetup) -> str:
    """The name keeps one site or district from running on the state of another."""
    return f"solve-{setup.genesis.fingerprint[:8].hex()}-{setup.key.public_key[:8].hex()}"
