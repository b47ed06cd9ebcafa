"""Times a site's statement on the ledger of a small district, behind a link with a given round trip.

Run it from the repository's root: python -m benchmarks.statement DIRECTORY --days 30 --round-trip-ms 20
The first run writes the ledger, which takes about half a minute for each day.
"""

import asyncio
import time
from pathlib import Path
from unittest import mock

import typer

from gridquorum.audit.copy_reader import CopyReader
from gridquorum.audit.statement.table import read_statement
from gridquorum.client import Verifier
from gridquorum.config.genesis_file import GENESIS_FILE_NAME, read_genesis_file, write_genesis_file
from gridquorum.config.key_files import KeyRole, read_key_file, write_key_file
from gridquorum.protocol.members import Members
from gridquorum.protocol.units import HORIZON
from gridquorum.protocol.votes import Committee
from gridquorum.simulation.in_process import InProcessDistrict
from tests.audit.ledgers import PLANT, seal_run, write_copy
from tests.scenario.builders import START, build_document, build_load, build_rows, build_scenario


class DistantReader(CopyReader):
    round_trip_s, read_count = 0.0, 0

    async def _request(self, validator, query, height):
        self.read_count += 1
        await asyncio.sleep(self.round_trip_s)
        return await super()._request(validator, query, height)


def write_ledger(directory, day_count):
    document = build_document([build_load(100, profile="base_load")])
    document |= {"forecast_error_fraction": 0.02, "meter_error_fraction": 0.005}
    rows = build_rows(START, (day_count + 2) * HORIZON)
    for index, row in enumerate(rows[1:]):
        row[1:3] = f"{0.5 + index % HORIZON / 200:.4f}", f"{0.1 + index % 7 / 50:.4f}"
    inputs = []
    run = InProcessDistrict(
        build_scenario(directory / "scenario", document, rows), on_block=lambda block, _: inputs.append(block)
    )
    run.run_until(day_count * 24 * 60 + 150)
    (directory / "data").mkdir()
    # The run has executed all its blocks in one term.
    with mock.patch.object(Committee, "get_term", lambda *_: 0):
        write_copy(directory / "data", seal_run(run, inputs))
    write_genesis_file(directory / GENESIS_FILE_NAME, run.district.genesis)
    write_key_file(directory / "owner.key", run.district.keys.sites[PLANT].owner, KeyRole.OWNER)


def run_benchmark(directory: Path, days: int = 1, round_trip_ms: float = 0):
    if not directory.exists():
        directory.mkdir(parents=True)
        write_ledger(directory, days)
    genesis = read_genesis_file(directory / GENESIS_FILE_NAME)
    reader = DistantReader(Verifier(genesis), read_key_file(directory / "owner.key"), {0: directory / "data"})
    reader.round_trip_s, period = round_trip_ms / 1000, range(genesis.first_interval + days * HORIZON)
    start_s, cpu_start_s = time.perf_counter(), time.process_time()
    _, statement = asyncio.run(read_statement(reader, Members(genesis), PLANT, period, lambda _: None))
    print(
        f"{statement.interval_count:,} intervals, {statement.differing_row_count} differences, "
        f"{reader.read_count:,} reads: {time.perf_counter() - start_s:.1f} s, "
        f"{time.process_time() - cpu_start_s:.1f} CPU s"
    )


if __name__ == "__main__":
    typer.run(run_benchmark)
