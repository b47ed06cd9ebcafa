"""Kills a city's validator, and times how soon its successor process serves all of its clients.

    python -m benchmarks.reconnection [--sites 40000] [--relay-processes 4] [--down-seconds 10]

The validator is a real process, but a committee of its own with a short ledger. Its clients are the share of
the sites that a validator of 31 has. They are real links in other processes, and answer as witnesses. A
client counts as served once it has an update.
"""

from gridquorum.config.process_settings import count_cores, prepare_environment

prepare_environment()

import argparse  # noqa: E402
import asyncio  # noqa: E402
import multiprocessing  # noqa: E402
import socket  # noqa: E402
import tempfile  # noqa: E402
import time  # noqa: E402
from pathlib import Path  # noqa: E402
from unittest import mock  # noqa: E402

import uvloop  # noqa: E402
from msgspec.structs import replace  # noqa: E402

from gridquorum.client import Verifier  # noqa: E402
from gridquorum.client.links import Links  # noqa: E402
from gridquorum.common.runtime import tune_runtime  # noqa: E402
from gridquorum.network import SystemClock  # noqa: E402
from gridquorum.protocol.client_messages import Submit, Subscribe, Update, WitnessRequest  # noqa: E402
from gridquorum.protocol.encoding import encode  # noqa: E402
from gridquorum.protocol.entries import sign_entry  # noqa: E402
from gridquorum.protocol.payloads import Reading  # noqa: E402
from gridquorum.protocol.units import INTERVAL_MS  # noqa: E402
from gridquorum.validator.hosting import process as hosting  # noqa: E402
from tests.simulator.cluster import Settings  # noqa: E402
from tests.simulator.district import create_genesis, get_key  # noqa: E402

VALIDATOR_COUNT, CANDIDATE_COUNT = 31, 11
# With few cores, the clients set the pace.
CLIENT_PROCESS_COUNT = max(count_cores() // 2, 1)
TIMEOUT_S, POLL_S = 400, 0.05
# Those of the first connection, which is not timed.
CLIENTS_PER_POLL = max(150 // CLIENT_PROCESS_COUNT, 1)


class Subscriber:
    """A site's connection to one validator, which is its relay for one site in CANDIDATE_COUNT."""

    def __init__(self, verifier, site, served_flags):
        self._verifier, self._site, self._served_flags = verifier, site, served_flags
        self._is_relay = site % CANDIDATE_COUNT == 0
        # Only validator 0 is dialed. A standby's first choice is another.
        order, site_count = [0, 1] if self._is_relay else [1, 0], len(verifier.genesis.sites)
        self._links = Links(verifier.committee, get_key("site", site), order, 1, self, lambda: site_count)
        self._links.promote(0)
        self._links.set_width(1)

    def handle_connect(self, validator):
        self._links.connections[validator].send(encode(Subscribe(self._site, self._is_relay)))
        if self._site == 0 and not self._verifier.highest_height:
            # Without a block there is no update.
            reading = Reading(1, SystemClock().get_time_ms(), (1, 0, 0, 0), bytes(32))
            entry = sign_entry(reading, get_key("meter", 0), self._verifier.committee.district)
            self._links.connections[validator].send(encode(Submit(entry.data)))

    def handle_message(self, validator, message):
        if isinstance(message, WitnessRequest):
            self._links.connections[validator].send(encode(self._verifier.answer_witness_request(message)))
        elif isinstance(message, Update):
            self._verifier.verify_header(message.proof)
            self._served_flags[self._site] = 1

    def handle_disconnect(self, validator):
        self._served_flags[self._site] = 0

    def handle_relay_change(self, previous_relay):
        pass


async def run_clients(genesis, sites, served_flags):
    verifier, subscribers = Verifier(genesis), []
    for index, site in enumerate(sites):
        # A standby that has subscribed before the first block would get no update.
        while site and not served_flags[0]:
            await asyncio.sleep(POLL_S)
        subscribers.append(Subscriber(verifier, site, served_flags))
        if index % CLIENTS_PER_POLL == 0:
            await asyncio.sleep(2 * POLL_S)
    tune_runtime()
    await asyncio.Future()


async def run_validator(genesis, directory, process_count, ready_time_s, loop_cpu_s):
    keys = get_key("validator", 0), get_key("tls", 0)
    with mock.patch.object(hosting, "choose_worker_count", return_value=process_count):
        process = hosting.ValidatorProcess(genesis, 0, *keys, directory, SystemClock(), "127.0.0.1")
    task, start_cpu_s = asyncio.create_task(process.run()), time.thread_time()
    while not (await asyncio.wait([task], timeout=POLL_S))[0]:
        loop_cpu_s.value = time.thread_time() - start_cpu_s
        if process.node.recovery.is_ready and not ready_time_s.value:
            ready_time_s.value = time.monotonic()
    task.result()


def create_district(site_count):
    """Its first solve is a day ahead."""
    genesis = create_genesis(Settings(validator_count=1, site_count=site_count))
    with socket.create_server(("127.0.0.1", 0)) as probe:
        card = replace(genesis.validators[0], host="127.0.0.1", port=probe.getsockname()[1])
    return replace(
        genesis, validators=(card,), first_interval=SystemClock().get_time_ms() // INTERVAL_MS + 96
    )


def wait_for_count(served_flags, expected_count):
    """Return the monotonic time at which that many clients were served."""
    deadline_s = time.monotonic() + TIMEOUT_S
    while (count := bytes(served_flags).count(1)) < expected_count:
        if time.monotonic() > deadline_s:
            raise SystemExit(f"{count} of {expected_count} clients were served after {TIMEOUT_S} s")
        time.sleep(POLL_S)
    return time.monotonic()


def measure_restarts(options, directory):
    context, genesis = multiprocessing.get_context("fork"), create_district(options.sites)
    client_count = options.sites * CANDIDATE_COUNT // VALIDATOR_COUNT
    served_flags = context.RawArray("b", client_count)
    ready_time_s, loop_cpu_s = context.RawValue("d"), context.RawValue("d")

    def start_process(function, *arguments):
        process = context.Process(target=lambda: uvloop.run(function(genesis, *arguments)), daemon=True)
        process.start()
        return process

    hosting.initialize_data_directory(genesis, directory)
    arguments = (directory, options.relay_processes, ready_time_s, loop_cpu_s)
    validator = start_process(run_validator, *arguments)
    while not ready_time_s.value and validator.is_alive():
        time.sleep(POLL_S)
    for index in range(CLIENT_PROCESS_COUNT):
        start_process(run_clients, range(index, client_count, CLIENT_PROCESS_COUNT), served_flags)
    wait_for_count(served_flags, client_count)
    print(f"{client_count} clients; seconds from the restart\n   ready    half     99%     all  loop CPU")
    for _ in range(options.restarts):
        validator.kill()
        time.sleep(options.down_seconds)
        if any(served_flags):
            raise SystemExit("a client has not noticed the end of its connection")
        ready_time_s.value, start_s = 0, time.monotonic()
        validator = start_process(run_validator, *arguments)
        times_s = [wait_for_count(served_flags, share * client_count) for share in (0.5, 0.99, 1)]
        figures = (f"{time_s - start_s:8.1f}" for time_s in (ready_time_s.value, *times_s))
        print(*figures, f"{loop_cpu_s.value:10.1f}", sep="", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--sites", type=int, default=40_000)
    parser.add_argument("--relay-processes", type=int, default=4)
    parser.add_argument("--down-seconds", type=float, default=10)
    parser.add_argument("--restarts", type=int, default=3)
    with tempfile.TemporaryDirectory() as directory:
        measure_restarts(parser.parse_args(), Path(directory))


if __name__ == "__main__":
    main()
