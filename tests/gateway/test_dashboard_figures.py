"""Prices, amounts and states on the dashboard agree with the ledger and the bill, in Chromium."""

import re
import shlex
from decimal import Decimal
from itertools import pairwise

import pytest
from playwright.sync_api import expect

from gridquorum.protocol.money import AccountUnit
from tests.gateway import incidents
from tests.gateway.support import (
    PHONE,
    change_answer,
    load_dashboard,
    open_page,
    read_table,
    seek_minute,
    serve_ledger,
)
from tests.health.support import parse_command


@pytest.fixture(scope="module")
def scarce_api(tmp_path_factory):
    with serve_ledger(tmp_path_factory.mktemp("scarce"), incidents.create_scarce_ledger) as api:
        yield api


def test_price_of_a_begun_interval_is_the_one_that_is_billed(scarce_api):
    """Both the full cap and the lower one apply, on the feeder and in the district."""
    billed = [item for item in scarce_api.get_json("v1/site")["intervals"] if item["bill"]]
    settled = scarce_api.get_json("v1/plan")["intervals"]
    names, prices = ("start", "price_per_kwh", "shadow_price_per_kwh", "district_price_per_kwh"), set()
    for index, expected in enumerate(billed):
        height = incidents.find_height(scarce_api.ledger, 15 * index + 10)
        planned = scarce_api.get_json(f"v1/site?height={height}")["intervals"][index]
        assert planned["bill"] is None
        assert [planned[name] for name in names] == [expected[name] for name in names]
        totals = scarce_api.get_json(f"v1/plan?height={height}")["intervals"][index]["markets"]
        assert (
            totals["electricity"]["price_per_kwh"]
            == settled[index]["markets"]["electricity"]["price_per_kwh"]
        )
        prices.add(tuple(round(planned[name]["electricity"]) for name in names[1:]))
    assert prices >= {(4, 20, 0), (1, 20, 0), (4, 10, 4)}


def test_tile_and_chart_have_the_price_that_the_site_pays_and_its_cause(scarce_api):
    with open_page(**PHONE) as page:
        load_dashboard(page, scarce_api)
        seek_minute(page, scarce_api, 10)
        assert page.inner_text("#electricity-figure strong") == "4.000 EUR/kWh"
        note = page.inner_text("#electricity-figure .note")
        assert "Your feeder is full; the district's price is 0.200. Capped from " in note
        assert "In this plan, that applies to north." in page.inner_text("#site")
        assert "Your price 4.000 EUR/kWh" in page.inner_text("#electricity .readout")
        assert read_table(page, "#site tbody")[0][2] == "4.000"
        for width in (320, 360):
            page.set_viewport_size({"width": width, "height": 800})
            script = "(cells) => cells.filter((cell) => cell.scrollWidth > cell.clientWidth).length"
            assert page.eval_on_selector_all(".readout > *", script) == 0


def test_lowered_price_cap_is_on_the_tile_and_the_bill(scarce_api):
    with open_page() as page:
        load_dashboard(page, scarce_api)
        bill_text = page.locator("#bill .interval").filter(has_text="00:15\N{EN DASH}00:30").inner_text()
        assert "last price 1.000 EUR/kWh, capped from " in bill_text
        seek_minute(page, scarce_api, 25)
        assert page.inner_text("#electricity-figure strong") == "1.000 EUR/kWh"
        assert "Capped from " in page.inner_text("#electricity-figure .note")


def test_held_sites_are_named_and_the_drift_has_its_time(scarce_api):
    with open_page() as page:
        load_dashboard(page, scarce_api)
        seek_minute(page, scarce_api, 10)
        assert page.inner_text("#notices") == ""
        assert read_table(page, "#response thead")[0][0] == "Energy until Mon 11 Jan 00:00"
        seek_minute(page, scarce_api, incidents.SILENCE_MINUTE + 20)
        assert "accepted no bid of shop and depot" in page.inner_text("#notices [data-key=held]")
        assert "Nobody needs to act" not in page.inner_text("main")


def test_shared_limit_is_shown_with_a_congestion_price_and_without_cuts(scarce_api, tmp_path):
    assert scarce_api.get_json("v1/district")["shared_limit"] is None
    with serve_ledger(tmp_path, incidents.create_shared_limit_ledger) as api, open_page() as page:
        expected = {"max_import_kw": 250, "max_export_kw": 100, "excess_price_per_kwh": None}
        assert api.get_json("v1/district")["shared_limit"] == expected
        load_dashboard(page, api)
        assert page.inner_text("#electricity-figure h2") == "Congestion price"
        assert "Each member also pays its own supplier" in page.inner_text("#electricity-figure .note")
        assert "Shared limit 250 kW" in page.inner_text("#electricity .readout")
        planned_kw = re.search(r"Planned ([\d.]+) kW", page.inner_text("#electricity .readout"))[1]
        totals = [item["markets"]["electricity"] for item in api.get_json("v1/plan")["intervals"][1:3]]
        net_kw = [float(planned_kw), totals[0]["metered_kw"], *(item["scheduled_kw"] for item in totals)]
        assert 240 < min(net_kw) <= max(net_kw) <= 250.1
        assert read_table(page, "#site thead")[0][2].lower() == "congestion, eur/kwh"
        assert "drift of electricity is written off" in page.inner_text("#response .note")
        assert "next two hours" not in page.inner_text("#response")


def test_repeat_of_a_provisional_plan_is_no_request_of_a_site(tmp_path):
    with serve_ledger(tmp_path, incidents.create_repeating_ledger) as api, open_page() as page:
        load_dashboard(page, api)
        rows = read_table(page, "#solve tbody")[::-1]
        repeat = next(new for old, new in pairwise(rows) if old[-1].strip() == "Provisional")
        assert repeat[0].endswith("· Repeat")
        assert not any("request" in row[0] for row in rows)


def test_api_and_dashboard_say_whether_the_plan_is_provisional(scarce_api):
    height = incidents.find_height(scarce_api.ledger, 10)
    assert scarce_api.get_json(f"v1/prices?height={height}")["is_certified"] is True
    assert scarce_api.get_json(f"v1/plan?height={height}")["schedule"]["is_certified"] is True
    with open_page() as page:
        change_answer(page, "plan", lambda plan: plan["schedule"].update(is_certified=False))
        load_dashboard(page, scarce_api)
        expect(page.locator("#notices [data-key=provisional]")).to_contain_text("its prices are not proved")


def test_price_of_an_interval_that_a_provisional_plan_binds_says_so(scarce_api):
    plan = scarce_api.get_json("v1/plan")
    assert plan["schedule"]["is_certified"] is False
    assert plan["intervals"][-1]["provisional_solve"] == plan["schedule"]["solve"]
    with open_page() as page:
        change_answer(
            page, "plan", lambda plan: [item.update(provisional_solve=2) for item in plan["intervals"]]
        )
        load_dashboard(page, scarce_api)
        assert "Provisional, from solve 2" in page.inner_text("#electricity-figure .note")


@pytest.mark.parametrize(
    ("exponent", "due", "expected"),
    [
        (0, "9.920001", "9.93"),
        (0, "1.100000", "1.10"),
        (-1, "0.0000001", "0.01"),
        (2, "1234.0100", "1,235.00"),
    ],
)
def test_paying_a_shown_amount_leaves_no_debt(site_api, exponent, due, expected):
    unit = AccountUnit(exponent)
    paid_micros = unit.round_up_payment(int(Decimal(due).scaleb(unit.digit_count)))
    assert Decimal(unit.format_micros(paid_micros)) == Decimal(expected.replace(",", ""))

    def set_call(site):
        site["account"] |= {"due": due, "called": due, "transfer_digit_count": unit.transfer_digit_count}

    with open_page() as page:
        change_answer(page, "site", set_call)
        load_dashboard(page, site_api)
        rows = read_table(page, "#bill .account")
        assert [amount for name, amount in rows if name.startswith(("To pay", "Collateral"))] == [
            expected
        ] * 2
        assert "or the collateral call, if that is more" in page.text_content("#bill dl")


def test_each_command_of_a_case_is_complete_and_each_violation_has_evidence(incident_api):
    with open_page() as page:
        load_dashboard(page, incident_api)
        height = seek_minute(page, incident_api, incidents.RULING_MINUTE - 1)
        commands = [shlex.split(text) for text in page.locator("#cases code").all_text_contents()]
        page.click("#cases article:has-text('shop:') >> text=Evidence >> nth=-1")
        rows = read_table(page, "#cases article:has-text('shop:') tbody")
    assert {words[1] for words in commands} == {"ruling", "dispute", "member"}
    for words in commands:
        parse_command(words)
    flags = incident_api.get_json("v1/flags")["flags"]
    expected = [
        [str(flag["raised_height"]), str(flag["rejected_entries"][0]["entry_index"])]
        for flag in reversed(flags)
        if flag["site_id"] == "shop" and flag["raised_height"] <= height
    ]
    assert [row[1:] for row in rows] == expected and len(expected) > 3


def test_service_of_a_site_without_a_feeder_needs_a_quorum(scarce_api):
    with open_page() as page:
        load_dashboard(page, scarce_api)
        expect(page.locator("#cases")).to_contain_text(
            "until 3 validator owners sign the same service record"
        )


def test_halt_is_dated_by_the_stall_and_shown_at_the_end_of_a_recording(site_api):
    changes = {}
    with open_page() as page:
        change_answer(page, "district", lambda district: district.update(changes))
        load_dashboard(page, site_api)
        recording = site_api.get_json("v1/district")["recording"]
        changes["recording"] = recording | {"halt": "the ledger is halted at height 9"}
        expect(page.locator("#notices")).to_contain_text("The ledger is halted at height 9.", timeout=10_000)
        problems = [{"code": "halted", "cause": "cause", "remedy": "remedy", "since": None}]
        changes |= {"is_live": True, "problems": problems, "stalled_since": "2027-01-11T01:27:00Z"}
        expect(page.locator("#connection")).to_have_text("Halted since 01:27", timeout=10_000)
