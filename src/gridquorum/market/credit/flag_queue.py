"""Bounds the flags and closed cases of a header. The rest waits for the next ones.

A flag or a closure takes effect in its own block. Only its publication waits.
"""

from collections.abc import Sequence
from typing import Final, NamedTuple

from msgspec.structs import replace

from gridquorum.market.credit.cases import Cases, list_changes
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.outcome import Flag

MAX_HEADER_FLAG_COUNT: Final = 256
# Every asked site receives the header of a round.
MAX_ROUND_FLAG_COUNT: Final = 64
# A case number takes far fewer bytes than a flag.
CLOSED_CASES_PER_FLAG: Final = 8


class FlagQueue(Record, frozen=True):
    # Oldest first. It has one flag per case, and otherwise one per party and rule.
    flags: tuple[Flag, ...] = ()
    closed_cases: tuple[int, ...] = ()
    # Those that no header has shown yet.
    unpublished_cases: tuple[int, ...] = ()

    @property
    def is_empty(self) -> bool:
        return not (self.flags or self.closed_cases)

    def count_published_cases(self, cases: Cases) -> int:
        """Return the number of open cases that a reader finds in the headers so far."""
        return len(cases.open_cases) + len(self.closed_cases) - len(self.unpublished_cases)


class FlagPublication(NamedTuple):
    queue: FlagQueue
    # For the header.
    flags: tuple[Flag, ...]
    closed_cases: tuple[int, ...]


def publish_flags(
    queue: FlagQueue, flags: Sequence[Flag], before: Cases, after: Cases, height: int, is_round: bool
) -> FlagPublication:
    """The block at `height` has raised `flags`, and changed the cases from `before` to `after`."""
    case_flags, closed_cases = list_changes(before, after)
    if queue.is_empty and not (flags or case_flags or closed_cases):
        return FlagPublication(queue, (), ())
    max_count = MAX_ROUND_FLAG_COUNT if is_round else MAX_HEADER_FLAG_COUNT
    candidates = (*queue.flags, *flags, *case_flags)
    waiting = _merge_flags(candidates[max_count:], height)
    waiting_cases = {flag.case for flag in waiting}
    # A ruling comes first, since its last signer reads the result from this block's header.
    closures = (
        *sorted(closed_cases, key=lambda case: not before.open_cases[case].rulings),
        *queue.closed_cases,
    )
    shown_closures = [case for case in closures if case not in waiting_cases]
    shown_closures = shown_closures[: CLOSED_CASES_PER_FLAG * max_count]
    new_cases = (
        *queue.unpublished_cases,
        *(flag.case for flag in case_flags if flag.case > before.case_count),
    )
    queue = FlagQueue(
        waiting,
        _remove_cases(closures, set(shown_closures)),
        _remove_cases(new_cases, {flag.case for flag in candidates[:max_count]}),
    )
    return FlagPublication(queue, candidates[:max_count], tuple(sorted(shown_closures)))


def _merge_flags(flags: Sequence[Flag], height: int) -> tuple[Flag, ...]:
    """A case's later flag replaces its earlier one. One without a case gets the heights of its evidence."""
    merged: dict[object, Flag] = {}
    for flag in flags:
        if flag.case:
            merged[flag.case] = flag
            continue
        key, heights = (flag.site, flag.validator, flag.rule), flag.heights or (height, height)
        first_heights = merged.get(key, flag).heights or heights
        merged[key] = replace(flag, heights=(first_heights[0], heights[1]))
    return tuple(merged.values())


def _remove_cases(cases: Sequence[int], removed_cases: set[int]) -> tuple[int, ...]:
    return tuple(case for case in cases if case not in removed_cases)
