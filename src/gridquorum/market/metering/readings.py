"""Which readings are believed.

A reading is compared with the meter's base, its last believed reading. Every register must have advanced
by no more than the meter's rating allows. Otherwise the reading is refused and the base kept:

- A register that reads 0 is a known fault of meters, and has no further consequence. Nor has an advance
  that a clock which was set back explains.
- Other refused values were a glitch, such as a sum that lacked a phase, if a later reading continues the
  base.
- They were a rollback if that reading continues them instead, if they keep falling, or if they last. The
  meter is then suspended until a signed service record, because its registers pass the base again without
  having counted the energy between.

A meter's first base must be recent. A clock that is months behind would otherwise spread its energy over
them.

Registers are cumulative, so lost readings lose no energy. The hash chain is checked where they are adjacent.
"""

from typing import Final, NamedTuple

from msgspec.structs import astuple, replace

from gridquorum.protocol.cases import MeterService
from gridquorum.protocol.encoding import Digest, Record
from gridquorum.protocol.genesis import MeterCard
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payloads import MAX_CLOCK_SKEW_MS, Reading
from gridquorum.protocol.registers import compute_steps_wh
from gridquorum.protocol.units import HOUR_MS, INTERVAL_MS, MAX_CLOCK_STEP_MS, MINUTE_MS

ROUNDING_ALLOWANCE_WH: Final = 2
RECENT_READING_COUNT: Final = 4
# Whatever its card says. An interval's energy at any price then fits int64.
MAX_RATING_W: Final = 1 << 36
# Between two believed readings: 27 hours at 20 GW. Times HOUR_MS, it fits int64.
MAX_STEP_WH: Final = 1 << 39
MAX_GLITCH_MS: Final = 90 * MINUTE_MS
# A sum of three phases can fall twice before it reads 0.
MAX_GLITCH_FALL_COUNT: Final = 2
RULE_ROLLBACK: Final = "meter_rollback"
RULE_EQUIVOCATION: Final = "meter_equivocation"


class Sample(Record, frozen=True):
    time_ms: int
    registers_wh: tuple[int, ...]
    height: int


class ChainLink(Record, frozen=True):
    sequence: int
    digest: Digest
    height: int


class Glitch(Record, frozen=True):
    """The refused readings since the base."""

    start_ms: int
    last: Sample
    # Consecutive readings, up to the last, in which a register fell.
    fall_count: int


class Meter(Record, frozen=True):
    card: MeterCard
    # The latest correctly signed readings, believed or not, and the time of the last.
    links: tuple[ChainLink, ...] = ()
    last_time_ms: int = 0
    base: Sample | None = None
    previous_base: Sample | None = None
    glitch: Glitch | None = None
    is_suspended: bool = False
    service_count: int = 0
    service_height: int = 0
    # From its first accepted reading, whose signature other members cannot read. It salts the bills.
    secret: bytes = b""


class Violation(NamedTuple):
    rule: str
    first_height: int
    numbers: tuple[tuple[str, int], ...]


class ReadingResult(NamedTuple):
    meter: Meter
    reason: Reason | None = None
    # The times of the previous base and the new one, and the registers' steps between them.
    span: tuple[int, ...] | None = None
    violation: Violation | None = None


def apply_reading(
    meter: Meter, reading: Reading, digest: Digest, unsettled_interval: int, time_ms: int, height: int
) -> ReadingResult:
    """Judge a reading that the meter's key signed, in the block with `time_ms` and `height`."""
    if any(link.digest == digest for link in meter.links):
        return ReadingResult(meter, Reason.DUPLICATE)
    if reading.time_ms > time_ms + MAX_CLOCK_SKEW_MS:
        return ReadingResult(meter, Reason.FUTURE_READING)
    if link := _find_conflicting_link(meter, reading):
        if meter.is_suspended:
            return ReadingResult(meter, Reason.EQUIVOCATION)
        violation = Violation(RULE_EQUIVOCATION, link.height, (("sequence", link.sequence),))
        return ReadingResult(replace(meter, is_suspended=True), Reason.EQUIVOCATION, violation=violation)
    if reading.time_ms < meter.last_time_ms or (meter.links and reading.sequence < meter.links[-1].sequence):
        return ReadingResult(meter, Reason.REPLAY)
    oldest_ms = min(unsettled_interval * INTERVAL_MS, time_ms) - INTERVAL_MS
    if meter.base is None and reading.time_ms < oldest_ms:
        return ReadingResult(meter, Reason.STALE_READING)
    links = (*meter.links[1 - RECENT_READING_COUNT :], ChainLink(reading.sequence, digest, height))
    meter = replace(meter, links=links, last_time_ms=reading.time_ms)
    if meter.is_suspended:
        return ReadingResult(meter, Reason.METER_SUSPENDED)
    return _judge_registers(meter, Sample(reading.time_ms, reading.registers_wh, height))


def apply_service(meter: Meter, service: MeterService, height: int) -> Meter:
    """Forget the base and the chain. The time from the old base to the new one stays estimated."""
    return Meter(
        service.card,
        last_time_ms=max(service.time_ms, meter.last_time_ms),
        service_count=meter.service_count + 1,
        service_height=height,
        secret=meter.secret,
    )


def get_last_span(meter: Meter) -> tuple[int, ...] | None:
    """Return the span between the last two believed readings, unless a refused one has followed."""
    earlier, later = meter.previous_base, meter.base
    if earlier is None or later is None or meter.glitch or meter.is_suspended:
        return None
    return earlier.time_ms, later.time_ms, *_compute_steps_wh(meter.card, earlier, later)


def _find_conflicting_link(meter: Meter, reading: Reading) -> ChainLink | None:
    # A reading from before the last one's predecessors may be a replay from before a service record.
    if reading.time_ms < meter.last_time_ms and meter.service_count:
        return None
    for link in meter.links:
        is_predecessor = link.sequence + 1 == reading.sequence
        if link.sequence == reading.sequence or (is_predecessor and link.digest != reading.previous_digest):
            return link
    return None


def _judge_registers(meter: Meter, sample: Sample) -> ReadingResult:
    base, glitch = meter.base, meter.glitch
    if base is None:
        return ReadingResult(replace(meter, base=sample))
    if implausible := _list_implausible_registers(meter.card, base, sample):
        is_early = not _list_implausible_registers(meter.card, base, sample, MAX_CLOCK_STEP_MS)
        if is_early or not any(sample.registers_wh[register] for register in implausible):
            return ReadingResult(meter, Reason.IMPLAUSIBLE_REGISTER)
        start_ms, last, fall_count = astuple(glitch or Glitch(sample.time_ms, base, 0))
        fall_count = (fall_count + 1) * (min(_compute_steps_wh(meter.card, last, sample)) < 0)
        if glitch and (fall_count > MAX_GLITCH_FALL_COUNT or sample.time_ms - start_ms > MAX_GLITCH_MS):
            return _suspend_meter(meter, base, last, sample)
        meter = replace(meter, glitch=Glitch(start_ms, sample, fall_count))
        return ReadingResult(meter, Reason.IMPLAUSIBLE_REGISTER)
    if glitch and _continues_glitch(meter, base, glitch.last, sample):
        return _suspend_meter(meter, base, glitch.last, sample)
    if sample.time_ms == base.time_ms:  # The next span will include this step.
        return ReadingResult(meter)
    span = (base.time_ms, sample.time_ms, *_compute_steps_wh(meter.card, base, sample))
    return ReadingResult(replace(meter, base=sample, previous_base=base, glitch=None), span=span)


def _continues_glitch(meter: Meter, base: Sample, refused: Sample, sample: Sample) -> bool:
    """`sample` is plausible after the base. If it also is after `refused`, the last power decides."""
    if _list_implausible_registers(meter.card, refused, sample):
        return False
    if meter.previous_base is None:
        return True
    register = _list_implausible_registers(meter.card, base, refused)[0]
    last_w, from_base_w, from_refused_w = (
        _compute_steps_wh(meter.card, earlier, later)[register]
        * HOUR_MS
        // max(later.time_ms - earlier.time_ms, 1)
        for earlier, later in ((meter.previous_base, base), (base, sample), (refused, sample))
    )
    return abs(from_refused_w - last_w) < abs(from_base_w - last_w)


def _suspend_meter(meter: Meter, base: Sample, refused: Sample, sample: Sample) -> ReadingResult:
    register = _list_implausible_registers(meter.card, base, refused)[0]
    numbers = (
        ("register", register),
        ("base_wh", base.registers_wh[register]),
        ("refused_wh", refused.registers_wh[register]),
        ("next_wh", sample.registers_wh[register]),
    )
    violation = Violation(RULE_ROLLBACK, base.height, numbers)
    return ReadingResult(replace(meter, is_suspended=True), Reason.IMPLAUSIBLE_REGISTER, violation=violation)


def _compute_steps_wh(card: MeterCard, earlier: Sample, later: Sample) -> list[int]:
    return compute_steps_wh(earlier.registers_wh, later.registers_wh, max(card.rating_w))


def _list_implausible_registers(
    card: MeterCard, earlier: Sample, later: Sample, extra_ms: int = 0
) -> list[int]:
    elapsed_ms = later.time_ms - earlier.time_ms + extra_ms
    return [
        register
        for register, step_wh in enumerate(_compute_steps_wh(card, earlier, later))
        if not 0 <= step_wh <= MAX_STEP_WH
        or step_wh - ROUNDING_ALLOWANCE_WH
        > min(card.rating_w[register // 2], MAX_RATING_W) * elapsed_ms // HOUR_MS
    ]
