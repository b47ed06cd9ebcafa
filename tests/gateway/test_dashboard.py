"""The dashboard's figures, controls and sign-in, in Chromium."""

import re

import pytest
from msgspec import to_builtins
from playwright.sync_api import expect

from gridquorum.gateway.views import describe_problem
from gridquorum.health.problems import Problem, ProblemCode
from tests.gateway.support import (
    DESKTOP,
    PHONE,
    TOKEN,
    change_answer,
    list_overflowing_texts,
    load_dashboard,
    open_page,
    read_table,
)

MARKUP = '<img src=x onerror="document.title=1">'


def get_background(page):
    return page.evaluate("getComputedStyle(document.body).backgroundColor")


def format_kw(power_kw):
    return f"{round(power_kw, 1):g} kW"


def test_dashboard_shows_the_ledgers_values(site_api):
    solve = site_api.get_json("v1/solves")["solves"][0]
    totals = [item["markets"]["electricity"] for item in site_api.get_json("v1/plan")["intervals"]]
    with open_page(**DESKTOP, color_scheme="light") as page:
        load_dashboard(page, site_api)
        assert page.url == site_api.url and page.inner_text("#connection") == "Recorded run"
        metered_count = sum(item["metered_kw"] is not None for item in totals)
        expect(page.locator("#electricity circle")).to_have_count(metered_count)
        assert page.inner_text("#solve .badge") == f"Solve {solve['solve']}: published"
        assert len(page.get_attribute("#solve .accent polyline", "points").split()) == len(solve["rounds"])
        # This district has not named its currency.
        assert page.inner_text("#electricity-figure strong") == f"{totals[5]['price_per_kwh']:.3f} per kWh"
        # No site draws heat, so its price would only be the solve's starting value.
        assert page.is_hidden("#heat") and page.locator("#heat-figure").count() == 0

        assert page.locator("#electricity .date").all_text_contents() == ["Mon 11 Jan", "Tue 12 Jan"]
        page.click("text=±3 h")
        page.wait_for_selector("#electricity .tick:text-is('01:00')")
        assert page.locator("#electricity .date").all_text_contents() == ["Mon 11 Jan"]

        assert get_background(page) == "rgb(243, 245, 249)"
        page.click("#theme")
        assert get_background(page) == "rgb(11, 15, 23)"


def test_price_and_next_hour_have_units_and_a_currency_without_any_input(incident_api):
    upcoming = incident_api.get_json("v1/site")["intervals"][8:13]
    prices = [f"{item['price_per_kwh']['electricity']:.3f}" for item in upcoming]
    with open_page(**PHONE) as page:
        load_dashboard(page, incident_api)
        assert page.inner_text("#electricity-figure strong") == f"{prices[0]} EUR/kWh"
        assert page.inner_text("#electricity-figure .note") == "Mon 11 Jan 02:00\N{EN DASH}02:15"
        starts = ["02:00", "02:15", "02:30", "02:45", "03:00"]
        assert read_table(page, "#site") == [
            ["Mon 11 Jan", "Electricity", "EUR/kWh"],
            *([start, "40 kW", price] for start, price in zip(starts, prices, strict=True)),
        ]
        assert list_overflowing_texts(page) == []


@pytest.mark.parametrize("device", ["mouse", "touch", "keyboard"])
def test_chart_cursor_selects_an_interval_and_survives_a_redraw(site_api, device):
    totals = site_api.get_json("v1/plan")["intervals"][1]["markets"]["electricity"]
    with open_page(**(PHONE if device == "touch" else DESKTOP)) as page:
        load_dashboard(page, site_api)
        page.click("text=±3 h")
        readout, dot = page.locator("#electricity .readout"), page.locator("#electricity circle").nth(1)
        expect(readout).to_contain_text("Mon 11 Jan 01:15\N{EN DASH}01:30")
        if device == "keyboard":
            while not page.evaluate("document.activeElement.matches('#electricity value-chart')"):
                page.keyboard.press("Tab")
            for key in ("Home", "ArrowRight", "ArrowRight", "ArrowLeft"):
                page.keyboard.press(key)
        else:
            (dot.tap if device == "touch" else dot.hover)(force=True)
        texts = [
            f"Metered or estimated {format_kw(totals['metered_kw'])}",
            f"Price {totals['price_per_kwh']:.3f} per kWh",
        ]
        expect(readout).to_have_text(re.compile("^Mon 11 Jan 00:15\N{EN DASH}00:30.*" + "".join(texts)))

        change_answer(
            page, "plan", lambda plan: plan["intervals"][1]["markets"]["electricity"].update(metered_kw=77)
        )
        expect(readout).to_have_text(
            re.compile("^Mon 11 Jan 00:15\N{EN DASH}00:30.*Metered or estimated 77 kW")
        )
        assert "Metered or estimated 77 kW" in page.get_attribute(
            "#electricity value-chart", "aria-valuetext"
        )


@pytest.mark.parametrize("token", ["wrong", f"“{TOKEN}”", f"{TOKEN}\u2019", "two words"])
def test_refused_token_brings_the_form_back_also_after_a_reload(auditor_api, token):
    with open_page() as page:
        page.goto(auditor_api.url)
        page.fill("#token", token)
        page.press("#token", "Enter")
        expect(page.locator("#sign-in-error")).to_contain_text("Token refused")
        assert page.is_hidden("main") and page.inner_text("#connection") == "Signed out"
        page.reload()
        page.fill("#token", f" {TOKEN} ")
        page.press("#token", "Enter")
        page.wait_for_selector("#electricity circle")
        assert page.is_hidden("#site") and page.is_hidden("#bill") and page.is_hidden("#sign-in")


def test_data_that_is_not_current_is_dimmed_and_never_called_now(site_api):
    changes = {}

    def pretend_live(district):
        district |= {"is_live": True, "recording": None, "ledger_time": district["time"], **changes}

    def expect_state(label, is_live):
        expect(page.locator("#connection")).to_have_text(label)
        assert page.locator("main.stale").count() == (0 if is_live else 1)
        assert page.text_content("#electricity .rule text") == ("now" if is_live else "01:20")
        assert page.inner_text("#electricity-figure h2").endswith("now") == is_live

    with open_page() as page:
        change_answer(page, "district", pretend_live)
        load_dashboard(page, site_api)
        expect_state("Live", is_live=True)
        changes["is_lagging"] = True
        expect_state("Behind", is_live=False)
        codes = ProblemCode.KEY_REFUSED, ProblemCode.NO_QUORUM
        changes["problems"] = [to_builtins(describe_problem(Problem.from_code(code))) for code in codes]
        expect_state("Key refused", is_live=False)
        assert "firewalls" not in page.inner_text("#notices")
        changes.clear()
        page.evaluate("Object.defineProperty(document, 'hidden', {value: true, configurable: true})")
        expect_state("Paused", is_live=False)
        page.evaluate("delete document.hidden")
        expect_state("Live", is_live=True)
        page.route("**/v1/*", lambda route: route.abort())
        expect_state("Gateway unreachable", is_live=False)
        assert "are from Mon 11 Jan 01:20, and are not being updated" in page.inner_text("#notices")


def test_validators_own_problem_and_a_missing_history_are_shown(site_api):
    problem = to_builtins(describe_problem(Problem.from_code(ProblemCode.DISK_SPACE)))
    with open_page() as page:
        change_answer(page, "validators", lambda answer: answer["validators"][2].update(problems=[problem]))
        change_answer(page, "district", lambda district: district.update(has_history=False))
        load_dashboard(page, site_api)
        assert "validator-02: its disk is almost full" in page.inner_text("#validators article")
        assert page.inner_text("#validators code") == problem["remedy"].split("`")[1]
        assert "still reading earlier blocks" in page.inner_text("#notices")


def test_members_text_stays_text(incident_api):
    def replace_names(route):
        text = route.fetch().text()
        for prefix in ('"name":"', '"site_id":"', '"currency":"'):
            text = text.replace(prefix, prefix + MARKUP.replace('"', '\\"'))
        route.fulfill(body=text, content_type="application/json")

    with open_page() as page:
        page.route("**/v1/*", replace_names)
        load_dashboard(page, incident_api)
        for selector in ("#name", "#site h2", "#bill", "#cases", "#validators"):
            assert MARKUP in page.inner_text(selector)
        assert page.locator("img").count() == 1 and page.title().startswith(MARKUP)
