"""Signs the samples that the policy selects, queues them durably and submits them to the validators."""

import logging
import math
from collections.abc import Awaitable, Callable, Sequence
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import Final

import msgspec

from gridquorum.client import Client, DistrictMonitor, Verifier
from gridquorum.client.meter import ReadingChain, RegisterHistory
from gridquorum.client.readings import SignedReading
from gridquorum.config.client_config import Credentials
from gridquorum.config.times import format_time
from gridquorum.health.problems import Problem, ProblemCode, format_duration
from gridquorum.local_io.disk_thread import DiskThread
from gridquorum.local_io.proof_store import ProofStore
from gridquorum.local_io.reading_queue import ReadingQueue
from gridquorum.meter.card_check import CardCheck
from gridquorum.meter.clock_history import ClockHistory
from gridquorum.meter.counters import add_overflows
from gridquorum.meter.offsets import LastSample, OffsetTracker
from gridquorum.meter.policy import READING_PERIOD_MS, Sample, SigningPolicy
from gridquorum.network import Clock
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.genesis import MeterCard
from gridquorum.protocol.payloads import MAX_CLOCK_SKEW_MS, Reading
from gridquorum.protocol.registers import REGISTER_MODULUS, REGISTER_NAMES
from gridquorum.protocol.units import INTERVAL_MS

# With samples further apart, a step can take over 60 s to reach a schedule.
MAX_SAMPLE_SPACING_MS: Final = 20_000
# Older samples are a backlog, or have their times from a clock that is behind.
MAX_SAMPLE_DELAY_MS: Final = INTERVAL_MS
MAX_READING_SPACING_MS: Final = 3 * READING_PERIOD_MS

_logger: Final = logging.getLogger(__name__)


class MeterStatus(msgspec.Struct, frozen=True):
    is_connected: bool
    last_sample_time: str | None
    queued_reading_count: int
    # Of the block that saved the latest reading since the service started; 0 before that.
    saved_height: int
    rejection: str | None
    # Of the readings, the ledger, the connection and the clock, by code.
    problems: dict[str, str] = {}


class MeterService:
    """The chain's file is named after `chain_base_path`, whose directory also holds the queue."""

    def __init__(
        self, credentials: Credentials, chain_base_path: Path, clock: Clock, card: MeterCard
    ) -> None:
        self._credentials, self._clock, self._card = credentials, clock, card
        self._chain = ReadingChain(credentials, chain_base_path, clock)
        self._directory, self._disk = chain_base_path.parent, DiskThread()
        self._queue = ReadingQueue(self._directory, self._disk)
        self._queue.on_replay = self._renumber_readings
        self._clock_history = ClockHistory(self._directory)
        if self._clock_history.has_correction:
            self._correct_times()
        elif any(map(self._chain.is_superseded, self._queue.list_sequences())):
            # Before any submission: a saved reading with a new number would make all earlier ones replays.
            _logger.warning("completing an interrupted renumbering of the queued readings")
            self._sign_queue_again(self._chain.history)
        self._policy = self._create_policy()
        self._card_check = CardCheck(card, self._chain.history.card_check)
        self._offsets = self._load_offsets()
        # As `SampleAssembler.get_reference`, if the service polls its meter.
        self.get_reference: Callable[[], tuple[int, tuple[int, ...]]] | None = None
        # The monotonic time of the latest timely reading, or of the start.
        self._signed_ms = clock.get_monotonic_ms()
        # That of the latest sample.
        self._received_ms = -math.inf
        self._client: Client | None = None
        # The time of a reading that was submitted cannot be corrected.
        self._is_submitting = False
        self._last_sample_ms: int | None = None
        self._has_reported_spacing = False

    def add_sample(self, time_ms: int | None, registers_wh: Sequence[int]) -> None:
        """Return once any resulting reading is durable. A `time_ms` of None means now."""
        now_ms = self._clock.get_time_ms()
        offset_ms = now_ms - round(self._clock.get_monotonic_ms())
        time_ms = now_ms if time_ms is None else time_ms
        if not 0 <= time_ms <= now_ms + MAX_CLOCK_SKEW_MS:
            raise InputError(
                f"`time` is {(time_ms - now_ms) / 1000:+,.0f} s from this machine's clock; check both clocks"
            )
        self._chain.check_order(time_ms)
        self._queue.check_capacity("the sample", 1)
        self._received_ms = self._clock.get_monotonic_ms()
        if not self._record_sample_time(time_ms, now_ms):
            return
        values_wh = tuple([value % REGISTER_MODULUS for value in registers_wh])
        self._card_check.add_sample(time_ms, values_wh)
        sample = Sample(time_ms, values_wh, self._offsets.add_sample(time_ms, values_wh))
        for selected in self._policy.add_sample(sample):
            if now_ms - time_ms <= MAX_SAMPLE_DELAY_MS:
                self._signed_ms = self._clock.get_monotonic_ms()
            previous_time_ms, history = self._chain.last_time_ms, self._create_history(selected[0])
            entry = self._chain.sign_reading(*selected, history=history)
            if not self._is_submitting and now_ms - time_ms <= MAX_CLOCK_SKEW_MS:
                self._clock_history.record_reading(self._chain.last_sequence, offset_ms, previous_time_ms)
            elif not self._is_submitting:  # The sample has the time of another clock.
                self._clock_history.clear_history()
            if isinstance(entry.payload, Reading):
                self._queue.add_readings([SignedReading(entry, entry.payload)]).result()

    def confirm_clock(self) -> None:
        """Take the clock's present time as true, and correct the readings that were never submitted."""
        offset_ms = self._clock.get_time_ms() - round(self._clock.get_monotonic_ms())
        self._clock_history.record_true_offset(offset_ms, self._chain.last_sequence + 1)
        if self._clock_history.has_correction:
            self._correct_times()
            # Their earlier samples have the old times.
            self._policy, self._last_sample_ms = self._create_policy(), None
            self._offsets = self._load_offsets()

    async def submit_readings(self, monitor: DistrictMonitor | None = None) -> None:
        """Run until cancelled. Without a `monitor`, the readings' times are taken as true."""
        genesis, key = self._credentials
        verifier = monitor.verifier if monitor else Verifier(genesis)
        self._queue.on_receipt = ProofStore(self._directory, verifier, self._disk).save_proof
        # The client connects first, since validators that await witnesses tell nobody their time.
        self._client = Client(verifier, key)
        with closing(self._client):
            if monitor:
                monitor.use_client(self._client)
                await monitor.wait_for_confirmed_time()
                self.confirm_clock()
            self._clock_history.clear_history()
            self._is_submitting = True
            await self._queue.submit_forever(self._client)

    def get_last_signed(self) -> LastSample | None:
        """Return the latest signed sample or, if that has a glitch, the values from before it."""
        sample, reference = self._chain.get_last_sample(), self._chain.history.reference
        return (sample[0] - reference[0], reference[1], sample[2]) if sample and reference else sample

    def get_base_height(self) -> int | None:
        """Return the height of the reading after which the ledger has last found one implausible."""
        return self._queue.base_height

    def set_rejection_review(self, review: Callable[[], Awaitable[None]]) -> None:
        """If the first reading is implausible, the others wait for `review`, which may `restore_counts`."""
        self._queue.review_rejection = review

    def restore_counts(self, saved_wh: Sequence[int], overflows_wh: Sequence[int]) -> None:
        """Add `overflows_wh` to the queued readings, which follow the ledger's last one with `saved_wh`."""
        self._sign_queue_again(
            RegisterHistory(restored_counts_wh=tuple(zip(saved_wh, overflows_wh, strict=True)))
        )
        # The policy's earlier samples lack the overflows, and the step to the true value is no glitch.
        self._policy = self._create_policy()
        self.forget_registers()

    def find_fall_origin_ms(self) -> int | None:
        return self._offsets.find_fall_origin_ms()

    def forget_registers(self) -> None:
        self._offsets.forget_registers()
        self._card_check = CardCheck(self._card)

    def get_status(self) -> MeterStatus:
        return MeterStatus(
            is_connected=self._client is not None and self._client.links.relay is not None,
            last_sample_time=None if self._last_sample_ms is None else format_time(self._last_sample_ms),
            queued_reading_count=len(self._queue),
            saved_height=self._queue.saved_height,
            rejection=self._queue.rejection,
        )

    def list_problems(self) -> list[Problem]:
        problems = self._queue.list_problems()
        if (age_ms := self._clock.get_monotonic_ms() - self._signed_ms) > MAX_READING_SPACING_MS:
            cause = f"no reading was signed for {format_duration(age_ms)}"
            if self._clock.get_monotonic_ms() - self._received_ms <= MAX_READING_SPACING_MS:
                cause = "the samples' `time` is old or does not advance; check the meter's clock"
            problems.append(Problem(ProblemCode.NO_READINGS, cause))
        if falls_wh := self._offsets.find_open_falls():
            falls = " and ".join(
                f"`{REGISTER_NAMES[index]}` fell by {wh:,}" for index, wh in falls_wh.items()
            )
            problems.append(Problem(ProblemCode.REGISTER_FALL, falls))
        return problems

    def _load_offsets(self) -> OffsetTracker:
        return OffsetTracker.from_card(self._card, self._chain.get_last_sample(), self._chain.history.jumps)

    def _create_history(self, time_ms: int) -> RegisterHistory:
        reference = self.get_reference() if self.get_reference else None
        return RegisterHistory(
            self._offsets.list_jumps(time_ms),
            reference and (time_ms - reference[0], reference[1]),
            self._card_check.states,
        )

    def _sign_queue_again(self, history: RegisterHistory) -> None:
        """`history` is durable before the queue changes, so a restart completes the change."""
        self._queue.replace_readings(
            lambda readings: self._chain.renumber_readings(readings, 0, history),
            partial(add_overflows, history.restored_counts_wh),
        )

    def _correct_times(self) -> None:
        _logger.warning("the clock was wrong, so %d queued readings are signed again", len(self._queue))
        self._queue.replace_readings(
            lambda readings: self._chain.renumber_readings(readings, 0), self._clock_history.correct_reading
        )
        self._clock_history.clear_history()

    def _renumber_readings(self, next_sequence: int) -> None:
        if self._chain.is_overtaken(next_sequence):
            _logger.warning(
                "the ledger has a reading of another chain, so %d queued readings get new numbers; "
                "if this repeats, stop the other copy of this meter",
                len(self._queue),
            )
            self._queue.replace_readings(
                lambda readings: self._chain.renumber_readings(readings, next_sequence)
            )

    def _create_policy(self) -> SigningPolicy:
        genesis, key = self._credentials.genesis, self._credentials.key.public_key
        offset_ms = int.from_bytes(key[:4]) % READING_PERIOD_MS
        # The role of a meter that was installed after the founding is unknown here.
        guards_limit = all(card.is_grid_connection or card.meter.key != key for card in genesis.sites)
        guards_limit |= genesis.parameters.shared_limit.is_set
        card = self._card
        return SigningPolicy(
            offset_ms, READING_PERIOD_MS, card.resolutions_wh, card.max_sample_ages_ms, guards_limit
        )

    def _record_sample_time(self, time_ms: int, now_ms: int) -> bool:
        """Return whether the sample is newer than all earlier ones. An older one would look like a fall."""
        last_ms = time_ms - 1 if self._last_sample_ms is None else self._last_sample_ms
        if last_ms > now_ms + MAX_CLOCK_SKEW_MS:  # The clock was set back.
            self._policy, last_ms = self._create_policy(), time_ms - 1
        if time_ms - last_ms > MAX_SAMPLE_SPACING_MS and not self._has_reported_spacing:
            self._has_reported_spacing = True
            _logger.warning(
                "%.0f s passed between two samples; send one per second, or load steps are reported late",
                (time_ms - last_ms) / 1000,
            )
        self._last_sample_ms = max(time_ms, last_ms)
        return time_ms > last_ms
