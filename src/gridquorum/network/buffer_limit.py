"""Bounds the memory that the buffers of many connections hold together."""

from typing import Final

from gridquorum.network.interfaces import Connection

# A partial record and a partial frame take this much on any connection.
MIN_TRACKED_BYTES: Final = 32 << 10


class BufferLimit:
    """Beyond the limit it closes the connections whose buffers have been full for the longest time."""

    def __init__(self) -> None:
        # Each as it was last seen, which is an upper bound. The oldest backlog is first.
        self._sizes: dict[Connection, int] = {}
        self._total_size = 0

    def track(self, connection: Connection, max_total_size: int) -> None:
        """Call whenever the buffers of `connection` may have grown."""
        self._update_size(connection)
        if self._total_size <= max_total_size:
            return
        for tracked in list(self._sizes):
            self._update_size(tracked)
        # The margin keeps the next call from measuring all connections again.
        while self._total_size > max_total_size * 3 // 4:
            self.remove(oldest := next(iter(self._sizes)))
            oldest.close()

    def remove(self, connection: Connection) -> None:
        self._total_size -= self._sizes.pop(connection, 0)

    def _update_size(self, connection: Connection) -> None:
        if (size := connection.get_buffered_size()) >= MIN_TRACKED_BYTES:
            self._total_size += size - self._sizes.get(connection, 0)
            self._sizes[connection] = size
        elif connection in self._sizes:
            self.remove(connection)
