"""The real services and a real broker, as child processes on loopback."""

import json
import os
import queue
import shutil
import socket
import subprocess
import sys
import time

import paho.mqtt.client as paho
import pytest

TIMEOUT_S = 120
MOSQUITTO = shutil.which("mosquitto", path=f"{os.environ.get('PATH', '')}:/usr/sbin")
requires_mosquitto = pytest.mark.skipif(MOSQUITTO is None, reason="needs the `mosquitto` broker")


def wait_until(get_value, timeout_s=TIMEOUT_S):
    deadline_s = time.monotonic() + timeout_s
    while not (value := get_value()):
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"line {get_value.__code__.co_firstlineno}: not true within {timeout_s} s")
        time.sleep(0.05)
    return value


def is_listening(port):
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", port)) == 0


class Service:
    """`gridquorum KIND run` on the config in `directory`."""

    def __init__(self, kind, directory):
        self.config = directory / f"{kind}.toml"
        self._command = [sys.executable, "-m", "gridquorum", kind, "run", self.config, "--log-format", "json"]
        self._log_path = directory / "log"
        self.process = None

    def start(self):
        with self._log_path.open("a") as log:
            self.process = subprocess.Popen(self._command, stdout=log, stderr=log)

    def stop(self):
        self.process.terminate()
        return self.process.wait(TIMEOUT_S)

    def kill(self):
        if self.process is not None:
            self.process.kill()
            self.process.wait()

    def read_log(self):
        return [json.loads(line) for line in self._log_path.read_text().split("\n")[:-1]]


class Broker(Service):
    def __init__(self, directory, port):
        self.port, self.process = port, None
        self.config = directory / "mosquitto.conf"
        self.config.write_text(f"listener {port} 127.0.0.1\nallow_anonymous true\n")
        self._command, self._log_path = [MOSQUITTO, "-c", self.config], directory / "mosquitto.log"

    def start(self):
        super().start()
        wait_until(lambda: is_listening(self.port))


class Equipment:
    """A building controller: it publishes inputs, and keeps the latest of each output."""

    def __init__(self, port):
        self.outputs = {}
        self.results = queue.Queue()
        self._client = paho.Client(paho.CallbackAPIVersion.VERSION2)
        self._client.on_connect = lambda client, *_: client.subscribe("gridquorum/out/#", qos=1)
        self._client.on_message = self._handle_message
        self._client.connect("127.0.0.1", port)
        self._client.loop_start()

    def close(self):
        self._client.disconnect()
        self._client.loop_stop()

    def publish_input(self, kind, payload, is_retained=False):
        self._client.publish(f"gridquorum/in/{kind}", payload, qos=1, retain=is_retained).wait_for_publish(
            TIMEOUT_S
        )

    def send_input(self, kind, payload, is_retained=False):
        """Return the agent's error, or None."""
        self.publish_input(kind, payload, is_retained)
        result = self.results.get(timeout=TIMEOUT_S)
        assert result["input"] == kind
        return result["error"]

    def get_status(self, key):
        return (self.outputs.get("status") or {}).get(key)

    def _handle_message(self, client, userdata, message):
        topic, value = message.topic.removeprefix("gridquorum/out/"), json.loads(message.payload)
        if topic == "result":
            self.results.put(value)
        else:
            self.outputs[topic] = value
