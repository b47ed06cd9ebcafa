"""The files of a run's output directory."""

import asyncio
import fcntl
import os
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from itertools import chain, islice
from pathlib import Path
from typing import Final
from zoneinfo import ZoneInfo

import msgspec
import numpy as np

from gridquorum.client import Schedule
from gridquorum.config.csv_files import write_csv
from gridquorum.config.durable_files import PRIVATE_MODE
from gridquorum.config.genesis_file import GENESIS_FILE_NAME, write_genesis_file
from gridquorum.config.identifiers import DEMAND_RESPONSE_SITE_ID
from gridquorum.config.key_files import KeyRole, encode_key_file
from gridquorum.config.times import format_offset_time
from gridquorum.protocol.encoding import decode_power_vector, decode_vector64
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.money import AccountUnit
from gridquorum.protocol.shared_limit import SHARED_LIMIT_ID
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, MARKETS
from gridquorum.simulation.account_unit import choose_account_unit
from gridquorum.simulation.control import CorrectionInputs, DayBills, DeviceState
from gridquorum.simulation.founding import DistrictKeys, list_feeder_ids
from gridquorum.simulation.launcher.bill_tables import iterate_bill_rows, sum_bills
from gridquorum.simulation.report import BillsReport, MemberSavings, Report
from gridquorum.simulation.scenario import Scenario

REPORT_FILE_NAME: Final = "report.json"
BILLS_FILE_NAME: Final = "bills.csv"
SAVINGS_FILE_NAME: Final = "savings.csv"
CHECKPOINT_FILE_NAME: Final = "checkpoint.bin"
SCHEDULES: Final = "schedules"
PRICES: Final = "prices"
TABLE_KINDS: Final = (SCHEDULES, PRICES)
STATES: Final = "states"
KEYS: Final = "keys"
AUDITOR_KEY_FILE_NAME: Final = "auditor.key"
CSV_CHUNK_ROW_COUNT: Final = 1024
MAX_ID_LENGTH_IN_FILE_NAME: Final = 48
VALIDATORS: Final = "validators"
_RUN_NAMES: Final = (
    GENESIS_FILE_NAME,
    REPORT_FILE_NAME,
    CHECKPOINT_FILE_NAME,
    SCHEDULES,
    PRICES,
    STATES,
    KEYS,
    VALIDATORS,
    "sites",
)


def get_solve_path(output_directory: Path, kind: str, solve: int) -> Path:
    return output_directory / kind / f"solve-{solve:04}.{'json' if kind == STATES else 'csv'}"


def get_site_key_path(output_directory: Path, site: int, site_id: str) -> Path:
    return output_directory / KEYS / f"site-{site:04}-{site_id[:MAX_ID_LENGTH_IN_FILE_NAME]}.key"


@contextmanager
def mark_launcher_running(output_directory: Path) -> Iterator[None]:
    """The kernel releases the lock however the launcher ends."""
    with _lock_schedules(output_directory, fcntl.LOCK_SH):
        yield


def has_launcher_ended(output_directory: Path) -> bool:
    """False also if `output_directory` is not a simulation's."""
    try:
        with _lock_schedules(output_directory, fcntl.LOCK_EX | fcntl.LOCK_NB):
            return True
    except OSError:
        return False


@contextmanager
def _lock_schedules(output_directory: Path, operation: int) -> Iterator[None]:
    descriptor = os.open(output_directory / SCHEDULES, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, operation)
        yield
    finally:
        os.close(descriptor)


def create_schedule_tables(
    schedule: Schedule, site_ids: Sequence[str], starts: Sequence[str], unit: AccountUnit
) -> dict[str, Iterator[Sequence[str]]]:
    """Return the rows of the schedule's and the prices' CSV file. `starts` has each interval's start."""
    vectors_w = {site_ids[row.site]: decode_power_vector(row.power_w) for row in schedule.rows}
    if (shift_w := decode_power_vector(schedule.summary.shift_w)).any():
        vectors_w[DEMAND_RESPONSE_SITE_ID] = -shift_w
    # A list of a city's millions of rows would take longer in the garbage collector than in formatting.
    power_rows = (
        (site_id, start, f"{electricity_kw:.3f}", f"{heat_kw:.3f}")
        for site_id, vector_w in vectors_w.items()
        for start, electricity_kw, heat_kw in zip(starts, *(vector_w / 1000).tolist(), strict=True)
    )
    prices = unit.convert_prices(schedule.summary.prices).T.tolist()
    price_rows = [
        [start, *(f"{price:.{unit.digit_count}f}" for price in pair)]
        for start, pair in zip(starts, prices, strict=True)
    ]
    return {
        SCHEDULES: chain(
            [("site_id", "interval_start", *(f"{market}_kw" for market in MARKETS))], power_rows
        ),
        PRICES: chain([("interval_start", *(f"{market}_per_kwh" for market in MARKETS))], price_rows),
    }


class Output:
    def __init__(self, directory: Path, scenario: Scenario) -> None:
        self._directory = directory
        self._timezone = ZoneInfo(scenario.timezone)
        self._site_ids = [site.id for site in scenario.sites] + [SHARED_LIMIT_ID] * bool(
            scenario.shared_limit
        )
        self._feeder_ids = list_feeder_ids(scenario)
        self._unit = choose_account_unit(scenario)

    def claim_directory(self) -> None:
        """Refuse a directory that holds any part of an earlier run."""
        directory = self._directory
        try:
            for name in _RUN_NAMES:
                if (directory / name).exists():
                    raise InputError(
                        f"{directory / name}: an earlier run's output exists; "
                        "remove it or choose another output directory"
                    )
            for name in (SCHEDULES, PRICES, STATES):
                (directory / name).mkdir(parents=True)
        except OSError as error:
            raise InputError(f"{error.filename}: {error.strerror}") from error

    def format_interval(self, interval: int) -> str:
        return format_offset_time(interval * INTERVAL_MS, self._timezone)

    def write_genesis(self, genesis: Genesis) -> None:
        write_genesis_file(self._directory / GENESIS_FILE_NAME, genesis)

    def write_keys(self, keys: DistrictKeys) -> None:
        """Write the keys that people would hold. Bidding, meter and voting keys stay with their processes."""
        directory = self._directory / KEYS
        directory.mkdir(mode=0o700)
        files = {
            directory / AUDITOR_KEY_FILE_NAME: keys.auditor,
            **{
                get_site_key_path(self._directory, i, self._site_ids[i]): item.owner
                for i, item in enumerate(keys.sites)
            },
            **{directory / f"validator-{i:02}.key": item.owner for i, item in enumerate(keys.validators)},
            **{directory / f"feeder-{i:02}.key": item.owner for i, item in enumerate(keys.feeders)},
        }
        # Without the two syncs per key that a real party's file gets, which would delay the start.
        for path, key in files.items():
            path.touch(PRIVATE_MODE)
            path.write_bytes(encode_key_file(key, KeyRole.AUDITOR if key is keys.auditor else KeyRole.OWNER))

    def remove_report(self) -> None:
        """Readers take a directory with a report for that of a run that has ended."""
        (self._directory / REPORT_FILE_NAME).unlink(missing_ok=True)

    def write_report(self, report: Report) -> None:
        data = msgspec.json.format(msgspec.json.encode(report), indent=2)
        (self._directory / REPORT_FILE_NAME).write_bytes(data + b"\n")
        if report.savings is not None:
            rows = [MemberSavings.__struct_fields__, *map(msgspec.structs.astuple, report.savings.members)]
            with (self._directory / SAVINGS_FILE_NAME).open("w", encoding="utf-8", newline="") as file:
                write_csv(file, rows)

    def write_bills(self, days: Sequence[DayBills]) -> BillsReport:
        with (self._directory / BILLS_FILE_NAME).open("w", encoding="utf-8", newline="") as file:
            write_csv(file, iterate_bill_rows(days, self._site_ids, self._unit, self.format_interval))
        return sum_bills(days, self._site_ids, self._unit)

    async def write_schedule(self, schedule: Schedule) -> None:
        summary = schedule.summary
        starts = [self.format_interval(summary.first_interval + column) for column in range(HORIZON)]
        for kind, rows in create_schedule_tables(schedule, self._site_ids, starts, self._unit).items():
            await self._write_csv(kind, summary.solve, rows)

    def write_states(
        self,
        schedule: Schedule,
        states: Mapping[int, list[DeviceState]],
        corrections: Mapping[int, CorrectionInputs],
    ) -> None:
        document = {
            "correction": self._describe_correction(schedule, corrections) if corrections else None,
            "first_interval": schedule.summary.first_interval,
            "held_sites": [self._site_ids[row.site] for row in schedule.rows if row.is_held],
            "margins": [
                {
                    "feeder": None if margin.feeder is None else self._feeder_ids[margin.feeder],
                    "market": MARKETS[margin.market],
                    "draw_kw": margin.draw_w / 1000,
                    "supply_kw": margin.supply_w / 1000,
                }
                for margin in schedule.summary.margins
            ],
            "sites": {self._site_ids[site]: states[site] for site in sorted(states)},
        }
        get_solve_path(self._directory, STATES, schedule.summary.solve).write_bytes(
            msgspec.json.encode(document)
        )

    def _describe_correction(self, schedule: Schedule, corrections: Mapping[int, CorrectionInputs]) -> object:
        return {
            "amended_interval": schedule.summary.amended_interval,
            # By feeder and market: 1 if its draw binds in the first interval, and -1 if its supply does.
            "congestion": {
                self._feeder_ids[feeder]: np.sign(decode_vector64(premiums)[:, 0]).tolist()
                for feeder, premiums in schedule.summary.premiums
            },
            "sites": {self._site_ids[site]: corrections[site] for site in sorted(corrections)},
        }

    async def _write_csv(self, kind: str, solve: int, rows: Iterator[Sequence[str]]) -> None:
        """A city's file takes over 10 s, in which the meters must go on."""
        with get_solve_path(self._directory, kind, solve).open("w", encoding="utf-8", newline="") as file:
            while chunk := list(islice(rows, CSV_CHUNK_ROW_COUNT)):
                write_csv(file, chunk)
                await asyncio.sleep(0)
