"""The dashboard in Chromium over TLS, on a district that was founded through the commands, in real time."""

import datetime
import re
from contextlib import ExitStack

import pytest
from playwright.sync_api import expect

from tests.deployment import founders
from tests.deployment.processes import Service, wait_until
from tests.gateway.support import open_page, read_table, run_serve_command, write_certificate


@pytest.mark.district
def test_dashboard_follows_a_founded_district_from_before_its_first_block(tmp_path):
    founders.create_cards(tmp_path, parameters='currency = "EUR"\n')
    founders.create_genesis(tmp_path)
    validators = [Service("validator", tmp_path / f"validator-{index}") for index in range(4)]
    sites = [Service("site", tmp_path / name) for name in ("grid", "cold-store")]
    devices_path = tmp_path / "cold-store" / "devices.toml"
    devices_path.write_text(devices_path.read_text().replace('profile = "base"', "profile = 0.5"))
    certificate_path, key_path = write_certificate(tmp_path)
    with ExitStack() as stack:
        for service in (*sites, *validators):
            stack.callback(service.kill)
        options = ("--certificate", certificate_path, "--private-key", key_path)
        api = stack.enter_context(run_serve_command(sites[1].config, *options))
        page = stack.enter_context(open_page(ignore_https_errors=True))
        response = page.goto(f"{api.url}#token={api.token}")
        assert response.security_details()["protocol"] == "TLS 1.3"
        connection = page.locator("#connection")
        expect(connection).to_have_text("No quorum")
        assert "none answers" in page.inner_text("#notices") and page.is_hidden("main")

        start = datetime.datetime.now(datetime.UTC)
        for kind, services in (("site", sites), ("validator", validators)):
            for service in services:
                founders.run_command(kind, "init", service.config)
                service.start()
        expect(page.locator("#schedule-figure strong")).to_contain_text("Solve")
        expect(connection).to_have_text("Live")
        # Each card has its own request, so one may still show the answer for an earlier height.
        expect(page.locator("#electricity-figure strong")).to_have_text(re.compile(r"^0\.\d{3} EUR/kWh$"))
        wait_until(lambda: len(read_table(page, "#site tbody")) == 5)
        expect(page.locator("#clock")).to_contain_text("Block")
        clock, end = page.inner_text("#clock"), datetime.datetime.now(datetime.UTC)
        assert any(f" {date.day} {date:%b}" in clock for date in (start, end))
        expect(page.locator("#electricity .rule text").first).to_have_text("now")

        validators[0].kill()
        expect(page.locator("#validators-figure strong")).to_have_text("None to spare")
        validators[1].kill()
        expect(connection).to_contain_text("Halted since")
        expect(page.locator("#validators-figure strong")).to_have_text("2 of 4 are down")
        validators[1].start()
        expect(connection).to_have_text("Live")
