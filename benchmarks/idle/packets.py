"""Counts the TCP packets of a network namespace's loopback device, by address and by cause."""

import socket
import struct
import threading
from collections import Counter

VALIDATOR_PREFIX, CLIENT_PREFIX = "127.1.0.", "127.2."
ETHERNET_HEADER_SIZE = 14
# The kernel passes several segments as one packet, which a link with an MTU of 1,500 would split.
MAX_SEGMENT_SIZE = 1448
IP_PROTOCOL, SYN_FLAG = 0x0800, 2
# From linux/if_packet.h.
SOL_PACKET, PACKET_STATISTICS, PACKET_IGNORE_OUTGOING = 263, 6, 23
# The total size, the protocol and the addresses of IPv4; the ports, sequence number, size and flags of TCP.
HEADERS = struct.Struct(f"!{ETHERNET_HEADER_SIZE}x2xH5xB2x4s4sHHI4xBB")


class PacketCounter:
    """A packet counts for its sender and for its receiver, with its IP header."""

    def __init__(self):
        self._socket = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(IP_PROTOCOL))
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 20)
        self._socket.setsockopt(SOL_PACKET, PACKET_IGNORE_OUTGOING, 1)
        self._socket.bind(("lo", 0))
        self._sizes = Counter()
        # By direction of a connection: the sequence number of its next byte.
        self._next_numbers = {}
        self._probed_flows = set()
        self._new_flows = set()
        threading.Thread(target=self._count_packets, daemon=True).start()

    def take_sizes(self):
        """Return the bytes since the previous call, by address and cause."""
        sizes, self._sizes, self._new_flows = self._sizes, Counter(), set()
        packet_count, dropped_count = struct.unpack(
            "II", self._socket.getsockopt(SOL_PACKET, PACKET_STATISTICS, 8)
        )
        return sizes, dropped_count / max(packet_count, 1)

    def _count_packets(self):
        while True:
            packet = self._socket.recv(HEADERS.size)
            if len(packet) == HEADERS.size:
                self._count_packet(*HEADERS.unpack(packet))

    def _count_packet(self, size, protocol, source, destination, *tcp_fields):
        source_port, destination_port, number, header_field, flags = tcp_fields
        addresses = socket.inet_ntoa(source), socket.inet_ntoa(destination)
        validator_count = sum(address.startswith(VALIDATOR_PREFIX) for address in addresses)
        if protocol != socket.IPPROTO_TCP or not validator_count:
            return
        flow = (source, source_port, destination, destination_port)
        header_size = 20 + 4 * (header_field >> 4)
        payload_size = size - header_size
        size += header_size * ((max(payload_size, 1) - 1) // MAX_SEGMENT_SIZE)
        if flags & SYN_FLAG:
            self._new_flows.add(flow)
        if flow in self._new_flows:
            cause = "new connections"
        elif payload_size:
            cause = "messages"
        elif (number + 1) % 2**32 == self._next_numbers.get(flow):
            cause = "keepalive"
            self._probed_flows.add(flow[2:] + flow[:2])
        elif flow in self._probed_flows:
            cause = "keepalive"
            self._probed_flows.remove(flow)
        else:
            cause = "acknowledgements"
        if payload_size:
            self._next_numbers[flow] = (number + payload_size) % 2**32
        for address in addresses:
            self._sizes[address, f"{'peers' if validator_count == 2 else 'clients'}: {cause}"] += size
