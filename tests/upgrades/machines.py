"""The machines of an upgrade campaign: each runs one service from its own link, and all share a clock."""

import json
import signal
import struct
import time
import urllib.request

from tests.upgrades.district import Process

# A skip of the wall clock and the boot clock is what a process sees when its machine has been suspended.
# The first skip goes back by hours, so the boot clock gets a day more, and is never negative.
CLOCK_MODULE = """
import mmap, time

with open({path!r}, "rb") as file:
    offset = memoryview(mmap.mmap(file.fileno(), 8, access=mmap.ACCESS_READ)).cast("q")
get_time_ns, get_clock_s = time.time_ns, time.clock_gettime
time.time_ns = lambda: get_time_ns() + offset[0] * 10**6
time.time = lambda: time.time_ns() / 1e9
get_boot_offset_s = lambda: 86_400 + offset[0] / 1000
time.clock_gettime = lambda clock: get_clock_s(clock) + (clock == time.CLOCK_BOOTTIME) * get_boot_offset_s()
"""


class SharedClock:
    """The time of every process of `installations`."""

    def __init__(self, path, installations):
        self._path, self._offset_ms = path, 0
        path.write_bytes(bytes(8))
        for installation in installations:
            (packages,) = installation.glob("lib/python*/site-packages")
            (packages / "shared_clock.py").write_text(CLOCK_MODULE.format(path=str(path)))
            (packages / "shared_clock.pth").write_text("import shared_clock\n")

    def get_time_ms(self):
        return time.time_ns() // 10**6 + self._offset_ms

    def set_time(self, time_ms):
        self._offset_ms += time_ms - self.get_time_ms()
        with self._path.open("r+b") as file:
            file.write(struct.pack("q", self._offset_ms))


class Machine(Process):
    """`link` stands for /opt/gridquorum. A service with a `port` has its token in `token_path`."""

    def __init__(self, root, name, installation, arguments, port=None, token_path=None):
        super().__init__(root / f"{name}.log")
        self.name, self.link, self.is_enabled = name, root / f"{name}.link", False
        self._arguments, self._port, self._token_path = arguments, port, token_path
        self.link.symlink_to(installation)

    def restart(self):
        """As after a crash."""
        self.kill()
        self.start(self.link, "-m", "gridquorum", *map(str, self._arguments))
        self.is_enabled = True

    def disable(self):
        self.is_enabled = False
        self.kill()

    def pause(self, duration_s):
        self.send_signal(signal.SIGSTOP)
        time.sleep(duration_s)
        self.send_signal(signal.SIGCONT)

    def switch_link(self, installation):
        self.link.unlink()
        self.link.symlink_to(installation)

    def request_json(self, path, body=None, timeout_s=10):
        """Return None unless the service answers with success."""
        try:
            request = urllib.request.Request(
                f"http://127.0.0.1:{self._port}{path}",
                body and json.dumps(body).encode(),
                {"Authorization": f"Bearer {self._token_path.read_text().strip()}"},
            )
            with urllib.request.urlopen(request, timeout=timeout_s) as response:
                return json.loads(response.read() or "true")
        except OSError:
            return None
