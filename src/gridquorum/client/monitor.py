"""The clock and the diagnosis of a long-running client, such as a site's agent or a meter's gateway."""

import asyncio
import logging
import random
import statistics
from collections import Counter
from contextlib import closing, suppress
from pathlib import Path
from typing import Final, NamedTuple

from gridquorum.client.client import Client
from gridquorum.client.link_poller import LinkPoller
from gridquorum.client.reader import KeyRefusedError, Reader, ReadTimeoutError
from gridquorum.client.verifier import Verifier
from gridquorum.client.verifying_reader import ReadError
from gridquorum.config.durable_files import ignore_full_disk
from gridquorum.health.clock import CLOCK_TOLERANCE_MS, GuardedClock
from gridquorum.health.ledger import diagnose_district, list_ledger_codes
from gridquorum.health.problems import Problem, ProblemCode, ProblemLog
from gridquorum.network import Clock
from gridquorum.protocol.client_messages import LedgerStatus, StatusReport
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.payloads import MAX_CLOCK_SKEW_MS
from gridquorum.protocol.units import INTERVAL_MS

TICK_S: Final = 0.25
MIN_POLL_INTERVAL_MS: Final = 5000
# A new connection costs a validator a TLS handshake. This keeps all sites together at 20 of them a second.
POLL_INTERVAL_MS_PER_SITE: Final = 50
# Of those, while a client's connections show no problem. Its validators may all be dishonest.
HEALTHY_POLL_INTERVAL_MS: Final = 600_000
# While the ledger has a problem, every such poll asks all validators, to keep the figures current.
REFRESH_POLL_COUNT: Final = 16

_logger: Final = logging.getLogger(__name__)


class _Sample(NamedTuple):
    # The validator's clock minus this machine's monotonic clock, and the largest error of that.
    offset_ms: float
    error_ms: float
    ledger: LedgerStatus
    # That clock's lead over the median of all validators' clocks, as the validator knows it.
    skew_ms: int = 0

    def subtract_skew(self) -> "_Sample":
        return self._replace(offset_ms=self.offset_ms - self.skew_ms, skew_ms=0)


class DistrictMonitor:
    """A `Clock` whose time is the local one, unless the validators' median differs from that.

    That time can step back, when a wrong clock is corrected. `run` asks one random validator periodically and
    after each step of the local clock, and asks all of them if that one contradicts what is known. While
    nothing is wrong, it asks the validators of a client instead, which needs no new connection.
    """

    def __init__(self, verifier: Verifier, key: SigningKey, source: Clock, state_path: Path) -> None:
        """`state_path` carries the clock's state across a restart."""
        self.verifier, self._key = verifier, key
        self._local = GuardedClock(source, state_path, verifier.genesis.first_interval * INTERVAL_MS)
        # The validators' median minus the monotonic clock, while the local clock is wrong.
        self._district_offset_ms: float | None = None
        # The local clock minus the monotonic clock at the latest poll.
        self._polled_offset_ms = float("inf")
        self._district_problems: list[Problem] = []
        # Of the validators whose latest poll has failed.
        self._error_types: dict[int, type[ReadError]] = {}
        self._poll_count = 0
        self._has_reached_validator = False
        self._is_time_confirmed, self._is_confirmation_awaited = asyncio.Event(), False
        self._client: Client | None = None
        self._poller: LinkPoller | None = None
        # Whether a client's validator has not answered as expected since the latest poll.
        self._is_contradicted = False

    @property
    def is_time_checked(self) -> bool:
        """False at the start and after a step, until the validators have answered or timed out."""
        return abs(self._get_local_offset_ms() - self._polled_offset_ms) <= CLOCK_TOLERANCE_MS

    def get_monotonic_ms(self) -> float:
        return self._local.get_monotonic_ms()

    def get_time_ms(self) -> int:
        if self._district_offset_ms is None:
            return self._local.get_time_ms()
        return round(self.get_monotonic_ms() + self._district_offset_ms)

    def list_problems(self) -> list[Problem]:
        """Return those of the ledger, of the connection to it, and of this machine's clock."""
        district_ms = self._district_offset_ms
        skew_ms = None if district_ms is None else round(self._get_local_offset_ms() - district_ms)
        return self._district_problems + self._local.find_problems(skew_ms)

    def use_client(self, client: Client) -> None:
        """Poll over the connections of `client`, from now on."""
        self._client, self._poller = client, client.create_poller()

    async def run(self) -> None:
        """Run until cancelled. It logs each problem."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._poll_client())
            await self._keep_time()

    async def _poll_client(self) -> None:
        while True:
            start_ms = self.get_monotonic_ms()
            if self._poller is not None:
                report = await self._poller.poll_next_validator()
                if report is None:
                    self._poller.probe_links()
                self._is_contradicted |= not (
                    report and self._is_expected(self._create_sample(report, start_ms))
                )
            interval_ms = MIN_POLL_INTERVAL_MS * (self._client.links.keepalive_s if self._client else 1)
            await asyncio.sleep((start_ms + interval_ms - self.get_monotonic_ms()) / 1000)

    def _is_healthy(self) -> bool:
        is_connected = self._client is not None and self._client.links.relay is not None
        has_problem = self._district_problems or self._district_offset_ms is not None or self._is_contradicted
        return is_connected and not (has_problem or self._is_confirmation_awaited)

    async def _keep_time(self) -> None:
        log, poll_ms, healthy_poll_ms = ProblemLog(_logger), 0.0, 0.0
        while True:
            due_ms = max(poll_ms, healthy_poll_ms) if self._is_healthy() else poll_ms
            if self.get_monotonic_ms() >= due_ms or not self.is_time_checked:
                start_ms = self.get_monotonic_ms()
                await self.poll_validators()
                site_count = self.verifier.site_count * self._has_reached_validator
                interval_ms = max(MIN_POLL_INTERVAL_MS, POLL_INTERVAL_MS_PER_SITE * site_count)
                poll_ms = start_ms + interval_ms * random.uniform(0.5, 1)
                healthy_poll_ms = self.get_monotonic_ms() + HEALTHY_POLL_INTERVAL_MS * random.uniform(0.5, 1)
            if self._district_offset_ms is not None:
                self._local.confirm_wall_clock([self.get_time_ms()])
            if write_state := self._local.prepare_write():
                # The service must go on to deliver its queue, which frees space.
                with ignore_full_disk():
                    await asyncio.to_thread(write_state)
            log.log_changes(self.list_problems())
            await asyncio.sleep(TICK_S)

    async def poll_validators(self) -> None:
        """Call once before the time is first used, in case this machine has started on a wrong clock."""
        self._poll_count += 1
        # No single answer can show a quorum, and a client's validator may have contradicted a problem.
        codes = [item.code for item in self._district_problems]
        asks_all = ProblemCode.NO_QUORUM in codes or (codes and self._is_contradicted)
        self._is_contradicted = False
        size, local_offset_ms = self.verifier.committee.size, self._get_local_offset_ms()
        with closing(Reader(self.verifier, self._key)) as reader:
            sample = None if asks_all else await self._read_sample(reader, random.randrange(size))
            may_be_corrected = self._district_offset_ms is not None and not self.is_time_checked
            is_refresh_due = self._district_problems and self._poll_count % REFRESH_POLL_COUNT == 0
            is_due = may_be_corrected or is_refresh_due or self._is_confirmation_awaited
            if sample is None or not self._is_expected(sample) or is_due:
                self._apply_samples(await self._read_samples(reader))
        self._polled_offset_ms = local_offset_ms
        if len(self._error_types) < size or KeyRefusedError in self._error_types.values():
            self._has_reached_validator = True

    async def wait_for_confirmed_time(self) -> None:
        """Return once enough validators to include an honest one have this time, or all that answer.

        Until then each poll asks all of them, and half of all, if they agree, correct a wrong time. A time
        that the local clock does not have is never confirmed by fewer clocks, which may be a wrong minority.
        """
        self._is_confirmation_awaited = not self._is_time_confirmed.is_set()
        await self._is_time_confirmed.wait()

    async def _read_samples(self, reader: Reader) -> list[_Sample]:
        """The validators that do not answer may have been replaced since the latest verified header."""
        committee = self.verifier.committee
        samples = await self._ask_all_validators(reader)
        answering = [index for index, sample in enumerate(samples) if sample]
        if 0 < len(answering) < committee.quorum:
            with suppress(ReadError):
                await reader.read_header(None, random.choice(answering))
            if self.verifier.committee.epoch > committee.epoch:
                return await self._read_samples(reader)
        return [sample for sample in samples if sample]

    async def _ask_all_validators(self, reader: Reader) -> list[_Sample | None]:
        """On a slow link an answer takes so long that an earlier failure is outdated, so that is retried."""
        committee = self.verifier.committee
        reads = [asyncio.create_task(self._read_sample(reader, index)) for index in range(committee.size)]
        first_reads = tuple(reads)
        try:
            while (await asyncio.wait(first_reads, timeout=MIN_POLL_INTERVAL_MS / 1000))[1]:
                failed = [index for index, read in enumerate(reads) if read.done() and not read.result()]
                for index in failed if committee.size - len(failed) < committee.quorum else ():
                    reads[index] = asyncio.create_task(self._read_sample(reader, index))
            return await asyncio.gather(*reads)
        finally:
            for read in reads:
                read.cancel()

    def _get_local_offset_ms(self) -> float:
        return self._local.get_time_ms() - self.get_monotonic_ms()

    async def _read_sample(self, reader: Reader, validator: int) -> _Sample | None:
        self._error_types.pop(validator, None)
        try:
            # The handshake's round trips would shift the estimate of the validator's clock.
            await reader.open_connection(validator)
            start_ms = self.get_monotonic_ms()
            report = await reader.read_status(validator)
        except ReadError as error:
            self._error_types[validator] = type(error)
            return None
        return self._create_sample(report, start_ms)

    def _create_sample(self, report: StatusReport, start_ms: float) -> _Sample:
        """`report` has just arrived, and was requested at `start_ms`."""
        error_ms = (self.get_monotonic_ms() - start_ms) / 2
        return _Sample(report.clock_ms - start_ms - error_ms, error_ms, report.ledger, report.clock_skew_ms)

    def _is_expected(self, sample: _Sample) -> bool:
        difference_ms = self.get_time_ms() - self.get_monotonic_ms() - sample.subtract_skew().offset_ms
        has_same_problems = list_ledger_codes(sample.ledger) == [
            item.code for item in self._district_problems
        ]
        return has_same_problems and abs(difference_ms) <= CLOCK_TOLERANCE_MS + sample.error_ms

    def _apply_samples(self, samples: list[_Sample]) -> None:
        committee = self.verifier.committee
        statuses = [sample.ledger for sample in samples]
        error_counts = Counter(self._error_types.values())
        self._district_problems = diagnose_district(
            statuses, committee, error_counts[KeyRefusedError], error_counts[ReadTimeoutError]
        )
        current_ms = self.get_time_ms() - self.get_monotonic_ms()
        is_refuted = _is_time_refuted(samples, current_ms, committee.size)
        clocks, samples = samples, _correct_samples(samples, committee.size)
        district_ms, error_ms = self._district_offset_ms, 0.0
        counted, min_count = samples, committee.quorum
        if self._is_confirmation_awaited and 0 < len(samples) < committee.quorum:
            counted = max((_find_agreeing_samples(samples, item.offset_ms) for item in samples), key=len)
            min_count = (committee.size + 1) // 2
        if len(counted) >= min_count:
            median_ms = statistics.median_low(sample.offset_ms for sample in counted)
            if is_refuted or abs(median_ms - current_ms) <= MAX_CLOCK_SKEW_MS:
                district_ms = median_ms
                error_ms = statistics.median_low(sample.error_ms for sample in counted)
                self._local.confirm_wall_clock([round(self.get_monotonic_ms() + district_ms)])
        is_local_wrong = (
            district_ms is not None
            and abs(self._get_local_offset_ms() - district_ms) > CLOCK_TOLERANCE_MS + error_ms
        )
        self._district_offset_ms = district_ms if is_local_wrong else None
        current_ms = self.get_time_ms() - self.get_monotonic_ms()
        # Stated skews may come from a tie, which the validators resolve without knowing the right side.
        is_local_near = abs(self._get_local_offset_ms() - current_ms) <= MAX_CLOCK_SKEW_MS
        if not (is_local_near or _is_median(clocks, current_ms, committee.size)):
            return
        agreeing_count = len(_find_agreeing_samples(samples, current_ms))
        if agreeing_count > committee.max_faulty or agreeing_count == len(samples) > 0:
            self._is_confirmation_awaited = False
            self._is_time_confirmed.set()


def _is_time_refuted(samples: list[_Sample], offset_ms: float, validator_count: int) -> bool:
    """Whether the clocks that differ from `offset_ms` are too many to be a wrong minority of all.

    Skews alone may come from a vote among the connected validators, which a newly wrong minority can win.
    They suffice only if most of the answers have the time `offset_ms`, and state that it is wrong.
    """
    agreeing = _find_agreeing_samples(samples, offset_ms)
    skewed_count = sum(abs(sample.skew_ms) > MAX_CLOCK_SKEW_MS for sample in agreeing)
    return 2 * (len(samples) - len(agreeing)) >= validator_count or 2 * skewed_count > len(samples)


def _is_median(samples: list[_Sample], offset_ms: float, validator_count: int) -> bool:
    """Whether `offset_ms` is the median of all validators' clocks, whatever the missing ones say."""
    leads_ms = [sample.offset_ms - offset_ms for sample in samples]
    counts = (sum(sign * lead_ms <= MAX_CLOCK_SKEW_MS for lead_ms in leads_ms) for sign in (-1, 1))
    return 2 * min(counts) >= validator_count


def _correct_samples(samples: list[_Sample], validator_count: int) -> list[_Sample]:
    """A minority of wrong clocks can be most of the answers, but each validator knows its skew.

    Clocks on which most validators agree are taken as they are: after their common step, the skews lag.
    """
    agreeing_counts = (len(_find_agreeing_samples(samples, sample.offset_ms)) for sample in samples)
    if 2 * max(agreeing_counts, default=0) > validator_count:
        return samples
    return [sample.subtract_skew() for sample in samples]


def _find_agreeing_samples(samples: list[_Sample], offset_ms: float) -> list[_Sample]:
    return [sample for sample in samples if abs(sample.offset_ms - offset_ms) <= MAX_CLOCK_SKEW_MS]
