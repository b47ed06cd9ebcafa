"""Rare states of the dashboard, in Chromium. A test edits an answer where no short ledger has the state."""

from copy import deepcopy

import pytest
from playwright.sync_api import expect

from tests.gateway import incidents
from tests.gateway.support import (
    PHONE,
    change_answer,
    list_overflowing_texts,
    load_dashboard,
    open_page,
    read_table,
    seek_minute,
)

DASH = "\N{EN DASH}"


def get_latest_billed_interval(site):
    return [item for item in site["intervals"] if item["bill"]][-1]


def test_streak_shows_each_cause_and_its_retries(incident_api):
    def end_with_correction(answer):
        (streak,) = answer["streaks"]
        streak |= {"other_causes": [deepcopy(streak["latest"])], "retry_count": 3}
        streak["latest"] |= {"trigger": "correction", "solve": 99}
        streak["latest"]["failure"] |= {"feeder": "north", "imbalance_kw": 12}

    with open_page(**PHONE) as page:
        change_answer(page, "failures", end_with_correction)
        load_dashboard(page, incident_api)
        text = page.inner_text("#failures article")
        assert "Solve 99 (correction): " in text and "Feeder north would have drawn 12 kW" in text
        assert "(regular): Supply and demand did not meet" in text and "a shortage of 1" in text
        assert "leaves out 3 failed solves that the ledger retried at once" in text


def test_account_has_invoices_arrears_and_a_call_and_held_money_is_no_row(incident_api):
    def add_debts(site):
        bill = get_latest_billed_interval(site)["bill"]
        times = {
            "start": "2026-12-01T00:00:00Z",
            "end": "2027-01-01T00:00:00Z",
            "due": "2027-01-31T00:00:00Z",
        }
        bill["held"] = "40.004"
        site["account"] |= {
            "uninvoiced": "140.004",
            "provisional": "15.004",
            "invoices": [times | {"amount": amount, "carried": "0"} for amount in ("1200.001", "-30.009")],
            "arrears": "75.5",
            "called": "300",
            "call_due": "2027-01-13T09:30:00Z",
        }

    with open_page(**PHONE) as page:
        change_answer(page, "site", add_debts)
        load_dashboard(page, incident_api)
        invoice = "Invoice for Tue 1 Dec 00:00 to Fri 1 Jan 00:00, due Sun 31 Jan 00:00"
        rows = read_table(page, "#bill .account tbody")
        assert rows[:6] == [
            ["Billed, not invoiced yet", "140.00 EUR"],
            ["Of that, provisional", "15.00 EUR"],
            [invoice, "1,200.01 EUR"],
            [invoice, "-30.00 EUR"],
            ["Arrears", "75.50 EUR"],
            ["Collateral call, due Wed 13 Jan 09:30", "300.00 EUR"],
        ]
        assert [row[0] for row in rows[6:]] == [
            "Required collateral",
            "Your money with the district",
            "To pay now",
        ]
        assert "Your bills already include 40.00 EUR that is held" in page.inner_text("#bill")
        assert list_overflowing_texts(page) == []


def test_negative_price_and_missed_row_are_explained_where_they_appear(incident_api):
    def lower_prices(site):
        for interval in site["intervals"]:
            interval["price_per_kwh"]["electricity"] = -0.05
        line = {"kind": "missed_row", "market": "electricity", "amount": "1.5"}
        lines = get_latest_billed_interval(site)["bill"]["lines"]
        lines.append(line | {"energy_kwh": None, "price_per_kwh": None})

    with open_page(**PHONE) as page:
        change_answer(page, "site", lower_prices)
        load_dashboard(page, incident_api)
        page.locator("#bill .interval summary").first.tap()
        for selector in ("#electricity-figure", "#site", "#bill .interval[open]"):
            assert "you are paid to draw, and pay to supply" in page.inner_text(selector)
        assert "Missed row: Your site did not draw or supply" in page.inner_text("#bill .interval[open]")
        assert list_overflowing_texts(page) == []


@pytest.mark.parametrize("has_schedule", [True, False])
def test_schedule_has_run_out_only_if_there_was_one(incident_api, has_schedule):
    def keep_billed_intervals(site):
        site["intervals"] = site["intervals"][:2]

    def end_schedule(plan):
        plan["intervals"] = plan["intervals"][:2]
        plan["schedule"] = plan["schedule"] | {"end": "2027-01-11T00:30:00Z"} if has_schedule else None

    with open_page() as page:
        change_answer(page, "site", keep_billed_intervals)
        change_answer(page, "plan", end_schedule)
        load_dashboard(page, incident_api)
        expected = "The schedule has run out." if has_schedule else "No schedule has been published yet."
        assert page.inner_text("#site .empty") == expected
        assert page.inner_text("#schedule-figure strong") == ("Run out" if has_schedule else "None")
        assert page.inner_text("#electricity-figure .note") == "No schedule covers this time"


def test_interval_names_its_zones_when_the_clocks_change(site_api):
    expected = {
        "2027-10-30T23:45Z": f"Sun 31 Oct 00:45{DASH}01:00",
        "2027-10-31T00:00Z": f"Sun 31 Oct 01:00 BST{DASH}01:15 BST",
        "2027-10-31T00:45Z": f"Sun 31 Oct 01:45 BST{DASH}01:00 GMT",
        "2027-10-31T01:45Z": f"Sun 31 Oct 01:45 GMT{DASH}02:00 GMT",
        "2027-10-31T02:00Z": f"Sun 31 Oct 02:00{DASH}02:15",
        "2027-03-28T00:45Z": f"Sun 28 Mar 00:45 GMT{DASH}02:00 BST",
    }
    with open_page(timezone_id="Europe/London") as page:
        load_dashboard(page, site_api)
        script = "async ([url, starts]) => starts.map((await import(url)).formatInterval)"
        url = page.evaluate("document.querySelector('script[type=module]').src").replace(
            "main.js", "format.js"
        )
        assert page.evaluate(script, [url, list(expected)]) == list(expected.values())


@pytest.mark.parametrize("locale", ["en-US", "pt-BR"])
def test_readout_fits_its_cells_at_every_width(incident_api, locale):
    def enlarge_draw(plan):
        for interval in plan["intervals"]:
            interval["markets"]["electricity"] |= {"scheduled_kw": 888.8, "metered_kw": 888.8}

    with open_page(locale=locale) as page:
        change_answer(page, "plan", enlarge_draw)
        load_dashboard(page, incident_api)
        script = "(cells) => cells.filter((cell) => cell.scrollWidth > cell.clientWidth).length"
        for width in (1280, *range(320, 1600, 130)):
            page.set_viewport_size({"width": width, "height": 800})
            assert page.eval_on_selector_all(".readout > *", script) == 0, width


def test_controls_on_a_phone_are_large_enough_for_a_finger(incident_api):
    with open_page(**PHONE) as page:
        load_dashboard(page, incident_api)
        seek_minute(page, incident_api, incidents.RULING_MINUTE - 1)
        expect(page.locator("#play")).to_be_visible()
        script = "(controls) => controls.map((control) => control.getBoundingClientRect().height)"
        assert min(page.eval_on_selector_all(":is(button, input, summary):visible", script)) >= 40
