"""The driver of a meter's P1 port, on a serial line or behind a TCP adapter."""

import asyncio
import termios
from contextlib import ExitStack
from typing import Final

from gridquorum.equipment.config import P1Config
from gridquorum.equipment.driver import DeviceError, Snapshot, UnreachableError
from gridquorum.equipment.p1_telegram import decode_telegram

MAX_TELEGRAM_BYTES: Final = 1 << 14


class P1Driver:
    def __init__(self, config: P1Config) -> None:
        self.description, self.period_s = config.endpoint, 0.0
        self.revert_timeout_s: int | None = None
        self._config, self._resources = config, ExitStack()
        self._reader: asyncio.StreamReader | None = None

    async def read_snapshot(self) -> Snapshot:
        """Return the next valid telegram. Invalid ones are normal at the start, and on a noisy line."""
        failure: DeviceError = UnreachableError(f"no telegram arrived within {self._config.timeout_s:g} s")
        try:
            async with asyncio.timeout(self._config.timeout_s):
                reader = self._reader = self._reader or await self._open_stream()
                while True:
                    data = await reader.readuntil(b"\n!") + await reader.readuntil(b"\n")
                    try:
                        return decode_telegram(data).multiply_values(self._config.transformer_ratio)
                    except DeviceError as error:
                        failure = error
                    # A read of buffered data does not yield to other tasks.
                    await asyncio.sleep(0)
        except TimeoutError:
            pass
        except asyncio.LimitOverrunError:
            failure = DeviceError(f"{MAX_TELEGRAM_BYTES:,} bytes contain no telegram; check the baud rate")
        except asyncio.IncompleteReadError:
            failure = UnreachableError("the connection was closed")
        except (OSError, ValueError, termios.error) as error:
            failure = UnreachableError(f"the link has failed: {error}")
        self.close()
        raise failure

    async def write_set_point(self, power_w: float) -> None:
        raise DeviceError("a P1 port takes no set-point")

    def close(self) -> None:
        self._reader = None
        self._resources.close()

    async def _open_stream(self) -> asyncio.StreamReader:
        config = self._config
        if config.serial_port is None:
            reader, writer = await asyncio.open_connection(config.host, config.port, limit=MAX_TELEGRAM_BYTES)
            self._resources.callback(writer.close)
            return reader
        import serial

        port = serial.Serial(config.serial_port, config.baud_rate, timeout=0, exclusive=True)
        self._resources.callback(port.close)
        loop, reader = asyncio.get_running_loop(), asyncio.StreamReader(MAX_TELEGRAM_BYTES)

        def receive_data() -> None:
            try:
                reader.feed_data(port.read(MAX_TELEGRAM_BYTES))
            except OSError as error:
                loop.remove_reader(port.fileno())
                reader.set_exception(error)

        loop.add_reader(port.fileno(), receive_data)
        self._resources.callback(loop.remove_reader, port.fileno())
        return reader
