"""What the users of a connection see and implement."""

from dataclasses import dataclass
from typing import NamedTuple, Protocol

from gridquorum.network.compression import StreamCompressor
from gridquorum.protocol.encoding import PublicKey


class ConnectionLimits(NamedTuple):
    """What the remote end may cost. The first three fields limit received frames."""

    max_frame_size: int
    bytes_per_second: int
    frames_per_second: int
    # A send that finds more unsent bytes than this closes the connection.
    max_send_buffer_size: int
    # Decompressing takes up to 1 MB per connection.
    accepts_compression: bool = False
    # The connection closes once it has been unanswered for this long, plus `tcp.KEEPALIVE_PROBE_COUNT` s.
    keepalive_s: int = 1
    # After an attempt or a connection has ended, a dialer waits a random part of a window at least. That is
    # the first of these, and grows to the second while handshakes fail.
    redial_windows_s: tuple[float, float] = (0.0, 0.0)
    # With `accepts_compression`. Expanding deltas needs a kernel, which only a validator has loaded.
    accepts_deltas: bool = False
    # The idle time after which the connection is probed; by default `keepalive_s`.
    probe_idle_s: int | None = None
    # Set at both ends: the dialer names its shard, so that a relay process can hold the connection.
    is_client: bool = False


@dataclass(slots=True)
class Traffic:
    """Bytes as TCP carries them."""

    sent_bytes: int = 0
    received_bytes: int = 0
    # Of the frames before compression.
    sent_frame_bytes: int = 0
    received_frame_bytes: int = 0


class Connection(Protocol):
    """Only `redeliver_frame` calls the handler. No method raises, and all do nothing once it is closed."""

    # On a dialed connection, the validator's `tls_key`; on an accepted one, the key that the dialer proved.
    remote_key: PublicKey

    # Both start as those of the connection's `ConnectionLimits`. The frames are the received ones.
    max_frame_size: int
    max_send_buffer_size: int

    # The shortest of the handshake, and at most `tcp.MAX_ROUND_TRIP_S`. Add it to the timeout of an answer.
    round_trip_s: float

    # Replace it to add up several connections.
    traffic: Traffic

    def pause_reading(self, duration_s: float) -> None:
        """Call from `handle_connect` or `handle_frame` to delay the next frame."""

    def defer_frame(self, frame: bytes) -> None:
        """Call from `handle_frame` to keep that frame, and read no other, until `redeliver_frame`."""

    def redeliver_frame(self) -> None:
        """Pass the deferred frame to the handler, and continue reading."""

    def set_probe_idle(self, probe_idle_s: int | None) -> None:
        """Replace that field of the connection's `ConnectionLimits`."""

    def is_probe_unanswered(self) -> bool:
        """A send would then restart the timeout of a connection that has failed."""

    def get_unsent_size(self) -> int: ...

    def get_buffered_size(self) -> int:
        """Return the unsent bytes, plus the received ones that have not been delivered."""

    def send(self, frame: bytes, compressor: StreamCompressor | None = None, prefix_size: int = 0) -> None:
        """`compressor` compresses the first `prefix_size` bytes, once for all sends that share them."""

    def cork(self) -> None:
        """Keep the frames of later sends until `uncork`, which writes them with one system call."""

    def uncork(self) -> None: ...

    def close(self) -> None:
        """Stop delivering frames now. `handle_disconnect` follows in a later iteration of the loop."""


class Handler(Protocol):
    """An exception closes the connection.

    Unless it is a DecodeError or one of `connection.INPUT_ERRORS`, it goes to the loop's exception handler.
    """

    def handle_connect(self, connection: Connection) -> None: ...

    def handle_frame(self, connection: Connection, frame: bytes) -> None: ...

    def handle_disconnect(self, connection: Connection) -> None:
        """Called exactly once for each `handle_connect`."""
