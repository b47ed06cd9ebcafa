"""Gateways on a recorded ledger, requests to them, and a browser."""

import json
import re
import shutil
import signal
import subprocess
import threading
import urllib.error
import urllib.request
from contextlib import closing, contextmanager
from datetime import UTC, datetime, timedelta
from ipaddress import ip_address
from pathlib import Path

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from playwright.sync_api import expect, sync_playwright
from prometheus_client.parser import text_string_to_metric_families

from gridquorum.audit.copy_reader import CopyReader
from gridquorum.client import ReadError, Verifier
from gridquorum.config.client_config import Credentials
from gridquorum.gateway.background import BackgroundGateway
from gridquorum.gateway.follower import Follower
from gridquorum.gateway.replay import Recording
from gridquorum.gateway.server import Binding
from tests.audit.ledgers import OFFICE, get_ledger, write_copy
from tests.district.support import COMMAND, read_until, wait_until
from tests.gateway.incidents import find_height

TOKEN = "a-token-for-the-tests"
# Only guards against a hang.
TIMEOUT_S = 120
CHROMIUM_FLAGS = ("--disable-gpu", "--disable-quic", "--disable-background-networking")


DESKTOP = {"viewport": {"width": 1440, "height": 1000}}
PHONE = {"viewport": {"width": 360, "height": 800}, "has_touch": True, "is_mobile": True}

expect.set_options(timeout=TIMEOUT_S * 1000)


class Api:
    def __init__(self, url, token=TOKEN):
        self.url, self.token = url, token

    def request(self, path, method="GET"):
        """Return the status, the headers and the body."""
        headers = {"Authorization": f"Bearer {self.token}"} if self.token else {}
        request = urllib.request.Request(self.url + path, headers=headers, method=method)
        try:
            response = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                request, None, TIMEOUT_S
            )
        except urllib.error.HTTPError as error:
            response = error
        with response:
            return response.status, response.headers, response.read()

    def get_json(self, path, expected_status=200):
        status, _, body = self.request(path)
        assert status == expected_status, body
        return json.loads(body)

    def get_metrics(self):
        """Return the values by a tuple of the name and the label values, in the order of the label names."""
        families = text_string_to_metric_families(self.request("metrics")[2].decode())
        return {
            (sample.name, *(value for _, value in sorted(sample.labels.items()))): sample.value
            for family in families
            for sample in family.samples
        }


class PrunedReader(CopyReader):
    def __init__(self, directory, first_height=1):
        ledger = get_ledger()
        super().__init__(Verifier(ledger.genesis), ledger.district.keys.auditor, {0: directory})
        self.first_height, self.reads = first_height, []
        self.moved_heights = range(0)

    async def _request(self, validator, query, height):
        if height is not None and (height < self.first_height or height in self.moved_heights):
            raise ReadError("moved away")
        self.reads.append((query, height))
        return await super()._request(validator, query, height)


def write_certificate(directory):
    """Return the paths of a self-signed certificate for 127.0.0.1, and of its key."""
    key, now = ec.generate_private_key(ec.SECP256R1()), datetime.now(UTC)
    name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "gateway")])
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, now - timedelta(1), now + timedelta(1))
    address = x509.SubjectAlternativeName([x509.IPAddress(ip_address("127.0.0.1"))])
    certificate = builder.add_extension(address, critical=False).sign(key, hashes.SHA256())
    (directory / "certificate.pem").write_bytes(certificate.public_bytes(Encoding.PEM))
    (directory / "key.pem").touch(0o600)
    (directory / "key.pem").write_bytes(key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()))
    return directory / "certificate.pem", directory / "key.pem"


@contextmanager
def run_serve_command(district_path, *options):
    command = [*COMMAND, "serve", str(district_path), "--port", "0", *map(str, options)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as gateway:
        try:
            url = re.fullmatch(r"Dashboard: (https?://127.0.0.1:\d+/)\n", gateway.stdout.readline())[1]
            token_path = Path(gateway.stdout.readline().removeprefix("Token: in ").strip())
            yield Api(url, token_path.read_text().strip())
        finally:
            gateway.terminate()
    assert gateway.returncode == 0


@contextmanager
def serve_simulation(district, minute_count, start_text):
    """Serve the first site once the launcher has printed `start_text`. The launcher waits meanwhile."""
    with district.start("--minutes", minute_count) as launcher:
        try:
            read_until(launcher, start_text)
            launcher.send_signal(signal.SIGSTOP)
            threading.Thread(target=launcher.stdout.read, daemon=True).start()
            with run_serve_command(district.output_directory, "--site", district.scenario.sites[0].id) as api:
                assert api.get_json("v1/district")["is_live"]
                launcher.send_signal(signal.SIGCONT)
                yield api, launcher
        finally:
            launcher.send_signal(signal.SIGCONT)
            launcher.terminate()


@contextmanager
def serve_follower(follower, certificate):
    with closing(BackgroundGateway(follower, TOKEN, Binding(certificate=certificate))) as gateway:
        api = Api(gateway.binding.url)
        api.follower = follower
        yield api


@contextmanager
def serve_recording(directory, key, certificate=None, genesis=None):
    genesis = genesis or get_ledger().genesis
    reader = CopyReader(Verifier(genesis), key, {0: directory})
    with serve_follower(
        Follower(Credentials(genesis, key), reader, lambda: Recording(reader)), certificate
    ) as api:
        wait_until(lambda: api.follower.documents)
        yield api


@contextmanager
def serve_ledger(directory, create_ledger):
    """Serve the office of the ledger that `create_ledger` makes in a scenario directory."""
    ledger, ledger_directory = create_ledger(directory / "scenario"), directory / "ledger"
    ledger_directory.mkdir()
    key = ledger.district.keys.sites[OFFICE].owner
    with serve_recording(write_copy(ledger_directory, ledger), key, genesis=ledger.genesis) as api:
        api.ledger, api.directory = ledger, ledger_directory
        yield api


def is_local(url):
    return url.startswith(("http://127.0.0.1:", "https://127.0.0.1:"))


@contextmanager
def open_page(**options):
    """Skips without `chromium` on PATH. Fails if the page throws, breaks its policy or asks another host."""
    if (executable_path := shutil.which("chromium") or shutil.which("chromium-browser")) is None:
        pytest.skip("needs `chromium` on PATH")
    problems = []
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=executable_path, args=CHROMIUM_FLAGS)
        page = browser.new_page(**{"locale": "en-GB", "timezone_id": "UTC", **options})
        page.set_default_timeout(TIMEOUT_S * 1000)
        page.on("pageerror", problems.append)
        page.on("console", lambda item: "Policy" in item.text and problems.append(item.text))
        page.on("request", lambda item: is_local(item.url) or problems.append(item.url))
        yield page
        page.unroute_all(behavior="ignoreErrors")
        browser.close()
    assert problems == []


def load_dashboard(page, api):
    page.goto(f"{api.url}#token={api.token}")
    page.wait_for_selector("#figures .figure")


def change_answer(page, path, change):
    def handle_route(route):
        answer = route.fetch().json()
        change(answer)
        route.fulfill(json=answer)

    page.route(f"**/v1/{path}?*", handle_route)


def seek_minute(page, api, minute):
    height = find_height(api.ledger, minute)
    page.fill("#position", str(height))
    expect(page.locator("#clock")).to_contain_text(f"Block {height} ·")
    return height


def read_table(page, selector):
    return [row.split("\t") for row in page.locator(f"{selector} tr").all_inner_texts()]


def list_overflowing_texts(page):
    """Return the texts that leave their card or the viewport sideways."""
    return page.evaluate("""() => [...document.querySelectorAll("body *")].filter((element) => {
        const box = element.getBoundingClientRect();
        const limit = (element.parentElement.closest(".card") ?? document.body).getBoundingClientRect();
        return box.width && (box.left < limit.left - 1 || box.right > limit.right + 1);
    }).map((element) => element.textContent)""")
