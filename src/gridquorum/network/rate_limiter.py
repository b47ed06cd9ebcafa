"""Token buckets for the bytes and frames that a peer sends."""

import time

from gridquorum.network.interfaces import Limits


class RateLimiter:
    """Holds one second of tokens, and refills only when they run out, so most frames read no clock."""

    __slots__ = ("_byte_tokens", "_frame_tokens", "_refill_time_s", "limits")

    def __init__(self, limits: Limits) -> None:
        self.limits = limits
        self._byte_tokens = float(limits.bytes_per_second)
        self._frame_tokens = float(limits.frames_per_second)
        self._refill_time_s = time.monotonic()

    def consume(self, byte_count: int, frame_count: int) -> float:
        """Take tokens, and return the seconds until neither bucket is in debt."""
        self._byte_tokens -= byte_count
        self._frame_tokens -= frame_count
        if self._byte_tokens >= 0 and self._frame_tokens >= 0:
            return 0.0
        byte_rate, frame_rate = self.limits.bytes_per_second, self.limits.frames_per_second
        now_s = time.monotonic()
        elapsed_s, self._refill_time_s = now_s - self._refill_time_s, now_s
        self._byte_tokens = min(self._byte_tokens + elapsed_s * byte_rate, byte_rate)
        self._frame_tokens = min(self._frame_tokens + elapsed_s * frame_rate, frame_rate)
        return max(0.0, -self._byte_tokens / byte_rate, -self._frame_tokens / frame_rate)
