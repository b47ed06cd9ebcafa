"""A set of heights whose size depends on the number of runs, not on the number of heights."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable


class HeightSet:
    def __init__(self, boundaries: Iterable[int] = ()) -> None:
        # Ascending; each pair is the start and the exclusive stop of a run.
        self.boundaries = list(boundaries)

    @classmethod
    def from_heights(cls, heights: Iterable[int]) -> "HeightSet":
        result = cls()
        for height in heights:
            result.add(height, height + 1)
        return result

    def __contains__(self, height: int) -> bool:
        return bisect_right(self.boundaries, height) % 2 == 1

    def add(self, start: int, stop: int) -> None:
        self._assign(start, stop, outside_parity=0)

    def discard(self, start: int, stop: int) -> None:
        self._assign(start, stop, outside_parity=1)

    def get_run(self, height: int) -> range | None:
        index = bisect_right(self.boundaries, height)
        return range(*self.boundaries[index - 1 : index + 1]) if index % 2 else None

    def get_highest_run(self) -> range | None:
        return range(*self.boundaries[-2:]) if self.boundaries else None

    def list_runs(self) -> list[range]:
        return list(map(range, self.boundaries[::2], self.boundaries[1::2]))

    def subtract(self, other: "HeightSet") -> "HeightSet":
        result = HeightSet(self.boundaries)
        for run in other.list_runs():
            result.discard(run.start, run.stop)
        return result

    def _assign(self, start: int, stop: int, outside_parity: int) -> None:
        if start < stop:
            low, high = bisect_left(self.boundaries, start), bisect_right(self.boundaries, stop)
            edges = ((start, low), (stop, high))
            self.boundaries[low:high] = [edge for edge, index in edges if index % 2 == outside_parity]
