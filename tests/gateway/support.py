"""Gateways on a recorded ledger, requests to them, and a browser."""

import json
import shutil
import urllib.error
import urllib.request
from contextlib import closing, contextmanager

import pytest
from playwright.sync_api import sync_playwright
from prometheus_client.parser import text_string_to_metric_families

from gridquorum.audit.copy_reader import CopyReader
from gridquorum.client import Verifier
from gridquorum.config.client_config import Credentials
from gridquorum.gateway.background import BackgroundGateway
from gridquorum.gateway.follower import Follower
from gridquorum.gateway.replay import Recording
from gridquorum.gateway.server import Binding
from tests.audit.ledgers import get_ledger
from tests.district.support import wait_until

TOKEN = "a-token-for-the-tests"
# Only guards against a hang.
TIMEOUT_S = 120
CHROMIUM_FLAGS = ("--disable-gpu", "--disable-quic", "--disable-background-networking")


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


@contextmanager
def serve_follower(follower, tls_context):
    with closing(BackgroundGateway(follower, TOKEN, Binding(tls_context=tls_context))) as gateway:
        api = Api(gateway.binding.url)
        api.follower = follower
        yield api


@contextmanager
def serve_recording(directory, key, tls_context=None):
    genesis = get_ledger().genesis
    reader = CopyReader(Verifier(genesis), key, {0: directory})
    with serve_follower(
        Follower(Credentials(genesis, key), reader, lambda: Recording(reader)), tls_context
    ) as api:
        wait_until(lambda: api.follower.documents and api.follower.timeline.first_height == 1)
        yield api


@contextmanager
def open_page(**options):
    """Fails if the page throws, violates its content policy or requests another host."""
    if (executable_path := shutil.which("chromium") or shutil.which("chromium-browser")) is None:
        pytest.skip("needs `chromium` on PATH")
    problems = []
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=executable_path, args=CHROMIUM_FLAGS)
        page = browser.new_page(**{"locale": "en-GB", "timezone_id": "UTC", **options})
        page.set_default_timeout(TIMEOUT_S * 1000)
        page.on("pageerror", problems.append)
        page.on("console", lambda item: "Policy" in item.text and problems.append(item.text))
        page.on("request", lambda item: item.url.startswith("http://127.0.0.1:") or problems.append(item.url))
        yield page
        browser.close()
    assert problems == []
