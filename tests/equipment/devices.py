"""Simulated devices on loopback sockets and pseudo-terminals, which share no code with the drivers."""

import os
import select
import socket
import struct
import threading
import time
import tty

POLL_S = 0.005


def compute_crc(data, crc):
    for bit in (byte >> index & 1 for byte in data for index in range(8)):
        crc = (crc >> 1) ^ (0xA001 if (crc ^ bit) & 1 else 0)
    return crc


def encode_words(struct_format, *values):
    data = struct.pack(">" + struct_format, *values)
    return list(struct.unpack(f">{len(data) // 2}H", data))


class Server:
    """Calls `exchange` on a thread with the bytes that have arrived, if any, and sends its result."""

    def __init__(self, is_serial=False):
        self.connection_count, self.is_dropping, self._is_closed = 0, False, False
        self._listener, self._descriptors, self.connected_s = None, [], 0.0
        if is_serial:
            master, self._slave = os.openpty()
            tty.setraw(self._slave)
            os.set_blocking(master, False)
            self._descriptors.append(master)
            self.link = {"serial_port": os.ttyname(self._slave)}
        else:
            self._listener = socket.create_server(("127.0.0.1", 0))
            self.link = {"host": "127.0.0.1", "port": self._listener.getsockname()[1]}
        self._thread = threading.Thread(target=self._serve)

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._is_closed = True
        self._thread.join()
        self._listener.close() if self._listener else os.close(self._slave)
        for descriptor in self._descriptors:
            os.close(descriptor)

    def _serve(self):
        while not self._is_closed:
            ready = select.select([*self._descriptors, *filter(None, [self._listener])], [], [], POLL_S)[0]
            for descriptor in list(self._descriptors):
                try:
                    data = os.read(descriptor, 1024) if descriptor in ready else None
                    if data == b"" or self.is_dropping:
                        raise ConnectionError
                    os.write(descriptor, self.exchange(data))
                except BlockingIOError:
                    pass
                except ConnectionError:
                    self._descriptors.remove(descriptor)
                    os.close(descriptor)
            if self._listener in ready:
                self._descriptors.append(self._listener.accept()[0].detach())
                self.connection_count, self.connected_s = self.connection_count + 1, time.monotonic()


class ModbusServer(Server):
    """`transport` is "tcp", "rtu_over_tcp" or "serial"."""

    def __init__(self, transport="tcp", holding=()):
        super().__init__(transport == "serial")
        self._is_rtu = transport != "tcp"
        # Linux refuses a parity on a pseudo-terminal.
        self.link |= {"serial": {"parity": "none"}, "rtu_over_tcp": {"rtu_over_tcp": True}, "tcp": {}}[
            transport
        ]
        self.holding = dict(holding)
        # Each with its function code, address and words.
        self.writes, self.unchangeable_addresses = [], set()
        # By unit and function code.
        self.tables = {(1, 3): self.holding}
        # Takes each response's PDU, and returns the one to send, or None.
        self.alter_response = lambda pdu: pdu
        # It ignores requests to these units, and those within `connect_delay_s` of a connection.
        self.silent_unit_ids, self.connect_delay_s = set(), 0.0
        # Each request's unit, and its time since the previous response.
        self.requests, self._response_s = [], 0.0

    def exchange(self, data):
        if not data:
            return b""
        unit_id, function, address, count = struct.unpack_from(">BBHH", data, 0 if self._is_rtu else 6)
        self.requests.append((unit_id, time.monotonic() - self._response_s))
        if unit_id in self.silent_unit_ids or time.monotonic() < self.connected_s + self.connect_delay_s:
            return b""
        words = [self.tables.get((unit_id, function), {}).get(address + index) for index in range(count)]
        if function in (6, 16):
            pdu = self._write_registers(data[1:-2] if self._is_rtu else data[7:])
        elif None in words or count > 125:
            pdu = bytes([function | 0x80, 2])
        else:
            pdu = struct.pack(f">BB{count}H", function, 2 * count, *words)
        if (pdu := self.alter_response(pdu)) is None:
            return b""
        frame, self._response_s = bytes([unit_id]) + pdu, time.monotonic()
        if self._is_rtu:
            return frame + compute_crc(frame, 0xFFFF).to_bytes(2, "little")
        return data[:4] + len(frame).to_bytes(2) + frame

    def _write_registers(self, pdu):
        address, count = struct.unpack_from(">HH", pdu, 1)
        words = [count] if pdu[0] == 6 else list(struct.unpack_from(f">{count}H", pdu, 6))
        self.writes.append((pdu[0], address, words))
        if address not in self.unchangeable_addresses:
            self.holding |= enumerate(words, address)
        return pdu[:5]


class P1Server(Server):
    """Repeats `data`."""

    data = b""

    def exchange(self, _):
        return self.data


def create_telegram(*lines, header="/XYZ5 test"):
    body = "\r\n".join([header, "", *lines, "!"]).encode()
    return body + b"%04X\r\n" % compute_crc(body, 0)


def create_model(model_id, length, words_by_offset):
    words = [model_id, length] + [0] * length
    for offset, values in words_by_offset.items():
        words[offset : offset + len(values)] = values
    return words


def create_common_model(manufacturer=b"Maker", serial_number=b"S1"):
    return create_model(1, 65, {2: encode_words("32s", manufacturer), 50: encode_words("32s", serial_number)})


def create_meter_model(drawn, supplied, exponent=0):
    fields = {18: ("h", -1500), 22: ("h", 1), 38: ("I", supplied), 46: ("I", drawn), 54: ("h", exponent)}
    return create_model(203, 105, {offset: encode_words(*field) for offset, field in fields.items()})


def create_sunspec_image(*models, base_address=40_000):
    words = [*encode_words("4s", b"SunS"), *(word for model in models for word in model), 0xFFFF]
    return dict(enumerate(words, base_address))
