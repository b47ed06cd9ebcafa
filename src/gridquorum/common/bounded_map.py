"""A dict with a capacity."""

from collections import OrderedDict
from collections.abc import Hashable
from typing import Generic, TypeVar

KeyT = TypeVar("KeyT", bound=Hashable)
ValueT = TypeVar("ValueT")


class BoundedMap(OrderedDict[KeyT, ValueT], Generic[KeyT, ValueT]):
    """`put` evicts the oldest item beyond the capacity."""

    def __init__(self, capacity: int) -> None:
        super().__init__()
        self._capacity = capacity

    def put(self, key: KeyT, value: ValueT) -> None:
        self[key] = value
        if len(self) > self._capacity:
            self.popitem(last=False)
