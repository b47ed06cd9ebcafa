"""Fillers follow the writes on a lossy link, until those are acknowledged."""

import socket
import struct
from types import SimpleNamespace

import pytest

from gridquorum.network import loss_probes
from gridquorum.network.framing import MAX_FILLER_COUNT
from gridquorum.network.loss_probes import LossMonitor, count_unacknowledged_bytes
from tests.network.endpoints import RecordingHandler, connect_member, start_server
from tests.network.support import run_in_loop, wait_until

FILLER_RECORD_SIZE = 26


@pytest.mark.parametrize(
    ("resent_count", "duplicate_count", "round_trip_us", "is_lossy"),
    [(20, 0, 20_000, True), (1, 0, 20_000, False), (20, 20, 20_000, False), (20, 0, 100, False)],
)
def test_only_a_distant_link_with_real_losses_is_lossy(
    resent_count, duplicate_count, round_trip_us, is_lossy
):
    info = bytearray(232)
    monitor = LossMonitor(SimpleNamespace(getsockopt=lambda *arguments: bytes(info[: arguments[2]])))
    for offset, value in ((100, resent_count), (148, round_trip_us), (156, 1000), (216, duplicate_count)):
        struct.pack_into("=I", info, offset, value)
    assert monitor.is_lossy(0) == is_lossy
    struct.pack_into("=I", info, 156, 5000)
    assert not monitor.is_lossy(1)


def test_losses_of_the_remote_end_make_a_link_lossy():
    info = bytearray(232)
    for offset, value in ((148, 20_000), (152, 60), (156, 20), (224, 1)):
        struct.pack_into("=I", info, offset, value)
    assert LossMonitor(SimpleNamespace(getsockopt=lambda *arguments: bytes(info[: arguments[2]]))).is_lossy(0)


@run_in_loop
async def test_each_write_on_a_lossy_link_has_a_second_segment(monkeypatch):
    def count_segments():
        tcp_socket = connection._transport.get_extra_info("socket")
        return struct.unpack_from("=I", tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 160), 156)[
            0
        ]

    server, frames = RecordingHandler(), [b"vote", b"", b"next vote"]
    connection = await connect_member((await start_server(server))[1])
    for is_lossy in (False, True):
        monkeypatch.setattr(LossMonitor, "is_lossy", lambda *_, result=is_lossy: result)
        start_count = count_segments()
        for frame in frames:
            connection.send(frame)
            await wait_until(lambda frame=frame: server.frames[-1:] == [frame])
        # A busy machine can add a retransmission.
        assert (count_segments() - start_count >= 2 * len(frames)) == is_lossy
    assert server.frames == 2 * frames


@pytest.mark.parametrize("unacknowledged_count", [0, 3, 2 * MAX_FILLER_COUNT])
@run_in_loop
async def test_fillers_follow_while_a_write_is_unacknowledged(monkeypatch, unacknowledged_count):
    """The kernel reports the frame as unacknowledged `unacknowledged_count` times, and then only fillers."""
    server = RecordingHandler()
    connection = await connect_member((await start_server(server))[1])
    prober, traffic = connection._loss_prober, connection.traffic
    start_bytes = traffic.sent_bytes
    connection.send(b"vote")
    frame_size = traffic.sent_bytes - start_bytes
    frame_sizes = [frame_size] * unacknowledged_count

    def count_filler_bytes():
        return traffic.sent_bytes - start_bytes - 2 * frame_size

    def count_bytes(_socket):
        return count_filler_bytes() + (frame_sizes.pop() if frame_sizes else 0)

    monkeypatch.setattr(LossMonitor, "is_lossy", lambda *_: True)
    monkeypatch.setattr(loss_probes, "count_unacknowledged_bytes", count_bytes)
    connection.send(b"vote")
    await wait_until(lambda: prober._timer is None)
    assert count_filler_bytes() == FILLER_RECORD_SIZE * min(1 + unacknowledged_count, MAX_FILLER_COUNT)
    connection.send(b"next")
    await wait_until(lambda: server.frames == [b"vote", b"vote", b"next"])


@run_in_loop
async def test_bytes_count_as_unacknowledged_until_the_remote_kernel_has_them():
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as sender,
    ):
        sender.sendall(b"vote")
        await wait_until(lambda: count_unacknowledged_bytes(sender) == 0)
        sender.setblocking(False)
        # The receiver reads nothing, so its window closes.
        with pytest.raises(BlockingIOError):
            sender.sendall(bytes(32 << 20))
        assert count_unacknowledged_bytes(sender) > 0
