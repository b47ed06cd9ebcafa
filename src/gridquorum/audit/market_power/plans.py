"""Reads each published plan, with the grid connection's import limits at that time."""

from collections.abc import AsyncIterator, Callable
from typing import Final, NamedTuple

from gridquorum.client import Schedule, VerifyingReader
from gridquorum.protocol.blocks import Header
from gridquorum.protocol.outcome import DocumentKind
from gridquorum.protocol.payments import Tariff

# A grid connection sends its tariff with its first bid. Later blocks are not searched for it.
MAX_TARIFF_ROUND: Final = 4


class PublishedPlan(NamedTuple):
    height: int
    time_ms: int
    schedule: Schedule
    # The latest that was found. It repeats daily.
    tariff: Tariff | None


async def iterate_plans(
    reader: VerifyingReader, heights: range, tariff_height: int, on_progress: Callable[[float], None]
) -> AsyncIterator[PublishedPlan]:
    """Read tariffs from `tariff_height` on. Skip corrections, whose rows include deviations."""
    height, tariff, tariff_solve = heights.start, None, 0
    while height < heights.stop:
        for header in (await reader.read_headers(height)).value[: heights.stop - height]:
            solve, reference = header.outcome.open_solve, header.outcome.schedule
            is_early = solve and solve.solve != tariff_solve and 1 < solve.round <= MAX_TARIFF_ROUND
            if (
                solve
                and is_early
                and height >= tariff_height
                and (found := await _read_tariff(reader, header))
            ):
                tariff, tariff_solve = found, solve.solve
            is_plan = DocumentKind.SCHEDULE in header.outcome.document_kinds
            if is_plan and reference and reference.corrected_interval is None:  # noqa: SIM102
                if schedule := (await reader.read_schedule(height)).value:
                    yield PublishedPlan(height, header.context.time_ms, schedule, tariff)
            height += 1
        on_progress((height - heights.start) / len(heights))


async def _read_tariff(reader: VerifyingReader, header: Header) -> Tariff | None:
    entries = (await reader.read_block(header.context.height)).value.entries
    rejected_indexes = {item.entry_index for item in header.outcome.rejections}
    payloads = (entry.payload for index, entry in enumerate(entries) if index not in rejected_indexes)
    return max((item for item in payloads if isinstance(item, Tariff)), key=_get_order, default=None)


def _get_order(tariff: Tariff) -> tuple[int, int]:
    return tariff.site, tariff.sequence
