"""Converts a file's local times to instants, also in the hour that a clock change repeats."""

import datetime
from collections import Counter
from collections.abc import Sequence
from itertools import takewhile

import numpy as np

from gridquorum.protocol.units import FloatArray

SECOND = datetime.timedelta(seconds=1)


class AmbiguousTimeError(ValueError):
    """All rows are in a repeated hour, and nothing shows in which of the two."""


def is_repeated(time: datetime.datetime, zone: datetime.tzinfo) -> bool:
    first, second = (time.replace(tzinfo=zone, fold=fold).timestamp() for fold in (0, 1))
    return time.tzinfo is None and first < second


def convert_times(
    times: Sequence[datetime.datetime],
    stated_folds: Sequence[int | None],
    zone: datetime.tzinfo,
    is_end: bool,
) -> FloatArray:
    """A fold is 0 before clocks go back, and 1 after. Without one, the second row with a time is later."""
    step = -1 if times[-1].replace(tzinfo=None) < times[0].replace(tzinfo=None) else 1
    times, folds = times[::step], list(stated_folds[::step])
    leading_folds = _infer_leading_folds(times, folds, zone, is_end)
    folds[: len(leading_folds)] = leading_folds
    seen_times, counts = set(), Counter(times)
    seconds = []
    for time, known_fold in zip(times, folds, strict=True):
        lead = datetime.timedelta()
        if time.tzinfo is None:
            fold = int(time in seen_times) if known_fold is None else known_fold
            seen_times.add(time)
            # The first row that ends at 03:00 may do so at the instant at which clocks go back to 02:00.
            lead = SECOND * (is_end and not fold and (counts[time] > 1 or known_fold is not None))
            time = (time - lead).replace(tzinfo=zone, fold=fold)
        seconds.append(time.timestamp() + lead.total_seconds())
    return np.array(seconds[::step])


def _infer_leading_folds(
    times: Sequence[datetime.datetime], folds: Sequence[int | None], zone: datetime.tzinfo, is_end: bool
) -> list[int | None]:
    """Return the folds of the first rows, if those are in a repeated hour, whose start the file may lack."""
    leading = list(
        takewhile(lambda time: is_repeated(time, zone) or is_repeated(time - SECOND * is_end, zone), times)
    )
    if not leading or None not in folds[: len(leading)]:
        return []
    step_back_index = next((n for n in range(1, len(leading)) if leading[n] <= leading[n - 1]), 0)
    if not step_back_index and len(leading) == len(times):
        if not (known_folds := {fold for fold in folds if fold is not None}):
            raise AmbiguousTimeError
        return [max(known_folds) if fold is None else fold for fold in folds]
    return [
        int(n >= step_back_index) if fold is None else fold for n, fold in enumerate(folds[: len(leading)])
    ]
