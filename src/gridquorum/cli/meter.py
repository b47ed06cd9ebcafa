"""`gridquorum meter`: what a meter's gateway runs."""

from collections.abc import Iterator
from contextlib import closing
from typing import Annotated, cast

import typer

from gridquorum.cli.probing import report_probes
from gridquorum.cli.services import ConfigPath, LogFormat, LogFormatOption, run_service
from gridquorum.cli.status import JsonOption, WaitOption, describe_health, report_status
from gridquorum.cli.submission import submit_entry
from gridquorum.cli.times import get_time_ms, parse_past_time_ms

_TIMEOUT_ADVICE = (
    "check that the validators are reachable and know this meter. The next reading covers this one's energy"
)

app = typer.Typer(help="Sign and submit a meter's readings.", no_args_is_help=True)

Register = Annotated[int, typer.Option(min=0, help="A cumulative register.")]


@app.command("run")
def run_run(config_path: ConfigPath, log_format: LogFormatOption = LogFormat.TEXT) -> None:
    """Poll the meter or take its values by HTTP or MQTT, and submit readings each minute and at steps."""
    from gridquorum.health.clock import BootClock
    from gridquorum.meter.gateway import run_meter

    run_service(run_meter(config_path, BootClock()), log_format)


@app.command("probe")
def run_probe(config_path: ConfigPath) -> None:
    """Print what the config's devices report, and sign nothing. Exit 1 if the service could not use it."""
    from gridquorum.config.toml_files import read_toml
    from gridquorum.equipment.factory import create_drivers
    from gridquorum.meter.config import MeterConfig
    from gridquorum.meter.polling import check_devices, extract_registers_wh, load_pins
    from gridquorum.protocol.errors import InputError

    config = read_toml(config_path, MeterConfig)
    if not (devices := config.get_devices()):
        raise InputError(f"{config_path}: add a device as [electricity] or [heat]")
    check_devices(str(config_path), devices)
    pins = load_pins(config.get_chain_base_path(config_path), devices, is_read_only=True)
    check_snapshot = pins.guard_handler(lambda _, snapshot: extract_registers_wh(snapshot))
    report_probes(create_drivers(str(config_path), devices), check_snapshot)


@app.command("status")
def run_status(config_path: ConfigPath, wait_s: WaitOption = 0, is_json: JsonOption = False) -> None:
    """Ask the service on this machine. Exit 0 if it is healthy, or 1 with each problem and its remedy."""
    from gridquorum.config.toml_files import read_toml
    from gridquorum.health.status_socket import query_status
    from gridquorum.meter.config import MeterConfig
    from gridquorum.meter.service import MeterStatus

    def describe_status(status: MeterStatus) -> Iterator[str]:
        yield (
            f"The meter is {describe_health(status)}: last sample {status.last_sample_time or 'none'}, "
            f"{status.queued_reading_count:,} readings queued"
        )
        if status.rejection:
            yield f"Latest rejection: {status.rejection}"

    directory = read_toml(config_path, MeterConfig).get_chain_base_path(config_path).parent
    report_status(lambda: query_status(directory, MeterStatus, "meter"), describe_status, wait_s, is_json)


@app.command("sign")
def run_sign(
    config_path: ConfigPath,
    electricity_drawn_wh: Register,
    electricity_supplied_wh: Register,
    heat_drawn_wh: Register,
    heat_supplied_wh: Register,
    timestamp: Annotated[
        str | None, typer.Option("--time", help="ISO 8601 with an offset; default now.")
    ] = None,
    is_submitted: Annotated[
        bool, typer.Option("--submit", help="Also send it to the validators, and use their clock.")
    ] = False,
) -> None:
    """Print one signed reading as a line of text, which the site's agent accepts."""
    import asyncio

    from gridquorum.client import Verifier
    from gridquorum.client.meter import RegisterHistory, open_chain
    from gridquorum.client.readings import CAUSE_BY_REASON, format_reading
    from gridquorum.config.key_files import KeyRole
    from gridquorum.config.toml_files import read_toml
    from gridquorum.local_io.disk_thread import DiskThread
    from gridquorum.local_io.proof_store import ProofStore
    from gridquorum.meter.card_check import CardCheck
    from gridquorum.meter.clock_history import ClockHistory
    from gridquorum.meter.config import MeterConfig
    from gridquorum.meter.district_time import read_district_time_ms
    from gridquorum.meter.offsets import OffsetTracker
    from gridquorum.protocol.entries import Entry
    from gridquorum.protocol.payloads import Reading
    from gridquorum.protocol.registers import REGISTER_MODULUS, REGISTER_NAMES

    config = read_toml(config_path, MeterConfig)
    credentials = config.load_credentials(config_path, KeyRole.METER)
    values_wh = electricity_drawn_wh, electricity_supplied_wh, heat_drawn_wh, heat_supplied_wh
    registers_wh = [value_wh % REGISTER_MODULUS for value_wh in values_wh]
    time_ms = get_time_ms() if timestamp is None else parse_past_time_ms(timestamp)
    base_path = config.get_chain_base_path(config_path)
    if is_submitted and timestamp is None:
        time_ms = asyncio.run(read_district_time_ms(credentials, base_path.parent))
    card = config.load_card(config_path, credentials)
    with open_chain(credentials, base_path) as chain:
        chain.check_order(time_ms)
        # With later times, the service's queued readings would follow this one, and look like a rollback.
        if not (history := ClockHistory(base_path.parent)).has_correction:
            history.clear_history()
        last_sample = chain.get_last_sample()
        offsets = OffsetTracker.from_card(card, last_sample, chain.history.jumps)
        offsets_wh, card_check = (
            offsets.add_sample(time_ms, registers_wh),
            CardCheck(card, chain.history.card_check),
        )
        card_check.record_sample(time_ms, registers_wh)
        register_history = RegisterHistory(offsets.list_jumps(time_ms), card_check=card_check.states)
        entry = chain.sign_reading(time_ms, registers_wh, offsets_wh, history=register_history)
    for message in card_check.describe_mismatches().values():
        typer.echo(f"warning: {message}", err=True)
    for register, name in enumerate(REGISTER_NAMES):
        if last_sample and offsets_wh[register] != last_sample[2][register]:
            typer.echo(
                f"warning: `{name}` went from {last_sample[1][register]:,} to {registers_wh[register]:,}, "
                "which no load can cause; the reading marks that step as a glitch",
                err=True,
            )
    typer.echo(format_reading(entry))

    def renumber_entry(next_sequence: int) -> Entry | None:
        with open_chain(credentials, base_path) as chain:
            if not chain.is_overtaken(next_sequence):
                return None
            typer.echo("The ledger has a reading of another chain, so this one gets a new number", err=True)
            return chain.renumber_readings([cast(Reading, entry.payload)], next_sequence)[0].entry

    if is_submitted:
        verifier = Verifier(credentials.genesis, credentials.read_handovers())
        with closing(DiskThread()) as disk:
            proofs = ProofStore(base_path.parent, verifier, disk)
            submission = submit_entry(
                verifier, credentials.key, entry, renumber_entry, CAUSE_BY_REASON, _TIMEOUT_ADVICE
            )
            height = asyncio.run(submission)
            proofs.save_proof()
            asyncio.run(disk.wait_until_saved())
        typer.echo(f"Saved at height {height}", err=True)
