"""What the dashboard says about failed solves, cases and bills, in Chromium."""

import re
from decimal import ROUND_CEILING, Decimal
from pathlib import Path

from playwright.sync_api import expect

import gridquorum.market
from gridquorum.cli.payments import _list_balances
from gridquorum.gateway.health import Condition
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.money import AccountUnit
from gridquorum.protocol.outcome import FailureCause, Revision, Trigger
from tests.gateway import incidents
from tests.gateway.support import (
    PHONE,
    change_answer,
    list_overflowing_texts,
    load_dashboard,
    open_page,
    read_table,
    seek_minute,
    serve_ledger,
)
from tests.scenario.builders import START


def format_debt(amount):
    return f"{Decimal(amount).quantize(Decimal('0.01'), ROUND_CEILING):,} EUR"


def test_failed_solve_is_explained_while_it_lasts_and_afterwards(incident_api):
    with open_page(**PHONE) as page:
        load_dashboard(page, incident_api)
        height = seek_minute(page, incident_api, incidents.RECOVERY_MINUTE - 1)
        (streak,) = incident_api.get_json(f"v1/failures?height={height}")["streaks"]
        failure, notice = streak["latest"]["failure"], page.inner_text("#notices")
        assert f"{streak['solve_count']} solves in a row failed, from Mon 11 Jan 00:2" in notice
        assert "Supply and demand did not meet" in notice
        assert re.search(
            r"shortage of 1\d\d(\.\d)? kW of electricity on (Mon 11|Tue 12) Jan \d\d:\d\d", notice
        )
        assert "grid" in failure["site_ids"] and all(site_id in notice for site_id in failure["site_ids"])
        kept_text = f"The schedule of solve {streak['kept_solve']}, published Mon 11 Jan 00:15,"
        assert f"{kept_text} stays in force" in notice
        assert page.inner_text("#schedule-figure strong") == f"Solve {streak['kept_solve']}, 00:15"
        assert list_overflowing_texts(page) == []

        seek_minute(page, incident_api, incidents.ROLLBACK_MINUTE - 1)
        assert page.inner_text("#notices") == ""
        (text,) = page.locator("#failures article").all_inner_texts()
        assert "shortage of" in text and f"{kept_text} stayed in force until solve" in text


def test_failure_before_the_first_schedule_claims_none(tmp_path):
    with serve_ledger(tmp_path, incidents.create_scheduleless_ledger) as api, open_page() as page:
        load_dashboard(page, api)
        assert "There is no schedule yet" in page.inner_text("#notices")
        assert "in force" not in page.inner_text("#notices") + page.inner_text("#failures")
        assert page.inner_text("#schedule-figure strong") == "None"
        assert "No schedule has been published yet" in page.inner_text("#site")


def test_solve_that_a_site_asked_for_is_not_called_drift(incident_api):
    with open_page() as page:
        load_dashboard(page, incident_api)
        seek_minute(page, incident_api, incidents.OUTAGE_MINUTE + 1)
        solves = [row[0] for row in read_table(page, "#solve tbody") if row[1] == "00:20"]
        assert solves[-1].endswith("Site's request")


def test_each_case_has_one_card_in_words_with_its_next_step(incident_api):
    with open_page(**PHONE) as page:
        load_dashboard(page, incident_api)
        seek_minute(page, incident_api, incidents.RULING_MINUTE - 1)
        office, depot, shop = page.locator("#cases article").all_inner_texts()
        assert office.startswith("office: Meter reading jumped") and "--case 1 --verdict dismissed" in office
        assert "kWh" not in office and "service record" in office
        assert depot.startswith("depot: Conflicting bids") and "--case 2 --statement" in depot
        assert not re.search(r"\w_\w|undefined|NaN", page.inner_text("#cases"))
        assert list_overflowing_texts(page) == []

        seek_minute(page, incident_api, incidents.SERVICE_MINUTE - 1)
        office = page.locator("#cases article").first.inner_text()
        assert "Needs service" in office and "is ruled, but the meter is still suspended" in office

        seek_minute(page, incident_api, incidents.LAST_MINUTE)
        depot, shop, office = page.locator("#cases article").all_inner_texts()
        flag_count = sum(flag["site_id"] == "shop" for flag in incident_api.get_json("v1/flags")["flags"])
        assert flag_count > 3 and f"more than its signed limits allow ({flag_count} times)" in shop
        assert "Closed" in office and "Next step" not in office
        assert page.inner_text("#cases-figure strong") == "2"


def test_bill_has_each_intervals_energy_price_and_lines(incident_api):
    billed = [item for item in incident_api.get_json("v1/site")["intervals"] if item["bill"]]
    estimated_count = sum(item["bill"]["is_estimated"] for item in billed)
    with open_page(**PHONE) as page:
        load_dashboard(page, incident_api)
        bills = page.locator("#bill .interval")
        assert bills.count() == len(billed) == 8
        assert bills.last.inner_text().splitlines() == [
            "Mon 11 Jan 00:00\N{EN DASH}00:15",
            f"{float(billed[0]['bill']['total']):,.2f} EUR",
            "Electricity: 10.0 kWh drawn, last price 0.200 EUR/kWh",
        ]
        bills.last.locator("summary").tap()
        assert read_table(page, "#bill .interval[open]")[:2] == [
            ["Line", "kWh", "EUR/kWh", "EUR"],
            ["Planned energy, electricity", "10.0", "0.200", "2.00"],
        ]
        account = billed[-1]["bill"]["account"]
        rows = dict(read_table(page, "#bill .account"))
        uninvoiced = sum(float(item["bill"]["total"]) for item in billed)
        assert rows["Billed, not invoiced yet"] == f"{uninvoiced:,.2f} EUR"
        assert rows["To pay now"] == format_debt(account["due"])
        page.tap("#bill >> text=What the terms mean")
        assert "The energy in your schedule" in page.inner_text("#bill dl")
        assert list_overflowing_texts(page) == []

        assert bills.filter(has_text="Estimated").count() == estimated_count > 0
        assert page.locator("#site circle.rings").count() == estimated_count
        assert page.locator("#site circle.dots").count() == len(billed) - estimated_count

        # An opened bill stays open while others are added or removed above it.
        seek_minute(page, incident_api, incidents.OUTAGE_MINUTE + 15)
        assert page.inner_text("#bill .interval[open] b") == "Mon 11 Jan 00:00\N{EN DASH}00:15"


def test_day_old_district_shows_its_invoice_and_a_gap_in_words(tmp_path):
    with serve_ledger(tmp_path, incidents.create_invoiced_ledger) as api, open_page(**PHONE) as page:
        load_dashboard(page, api)
        account = api.get_json("v1/site")["intervals"][95]["bill"]["account"]
        rows, amount = dict(read_table(page, "#bill .account")), account["invoices"][0]["amount"]
        due_time = account["invoices"][0]["due"][11:16]
        name = f"Invoice for Mon 11 Jan 00:00 to Tue 12 Jan 00:00, due Thu 11 Feb {due_time}"
        assert rows[name] == format_debt(amount)
        assert rows["To pay now"] == format_debt(account["due"]) and float(account["due"]) > 100
        bill = api.follower.documents.settled[-1].bill
        _, due_micros = next(_list_balances(bill, bill.account, AccountUnit()))
        assert bill.due_micros < due_micros == 10**6 * Decimal(re.sub(r"[^\d.]", "", rows["To pay now"]))
        assert re.search(r"meter showed [\d.]+ kWh more electricity than", page.inner_text("#cases"))
        assert page.locator("#electricity .date").all_text_contents()[-2:] == ["Tue 12 Jan", "Wed 13 Jan"]
        check_final_day(page, api)
        assert list_overflowing_texts(page) == []


def check_final_day(page, api):
    """The API, the metrics and the page agree with the statement, before and after the day's final run."""
    site, statement = api.get_json("v1/site"), api.get_json("v1/statement?count=96")
    (final,), account = site["final_bills"], site["intervals"][95]["bill"]["account"]
    assert final["end"] == api.get_json("v1/district")["final_until"] == "2027-01-12T00:00:00Z"
    assert api.get_metrics()["gridquorum_final_bills_end_timestamp_seconds",] == START.timestamp() + 86_400
    assert final["total"] == account["invoices"][0]["amount"]
    assert statement["differing_row_count"] == 0
    assert statement["provisional_total"] == account["provisional"] == account["uninvoiced"]
    shown_lines = [
        (item["start"], item["bill"]["status"], line["kind"], line["amount"])
        for item in site["intervals"][:96]
        for line in item["bill"]["lines"]
    ]
    assert shown_lines == [
        (row["interval_start"].replace("+00:00", "Z"), row["status"], row["line"], row["amount"])
        for row in statement["rows"]
    ]
    assert {status for _, status, *_ in shown_lines} == {"provisional", "final"}

    assert page.locator("#bill h3").all_inner_texts() == ["Provisional", "Final"]
    assert page.locator("#bill .interval").count() == 9 + 1
    assert (
        dict(read_table(page, "#bill .account"))["Of that, provisional"]
        == f"{float(account['provisional']):,.2f} EUR"
    )
    day = page.locator("#bill .day")
    assert day.inner_text().splitlines() == [
        "Mon 11 Jan 00:00 to Tue 12 Jan 00:00",
        f"{float(final['total']):,.2f} EUR",
        f"Electricity: {final['metered_kwh']['electricity']:,.1f} kWh drawn",
    ]
    day.locator("summary").tap()
    names = [row[0] for row in read_table(page, "#bill .day")]
    assert len(names) == 1 + len(final["lines"]) and "Balancing" in names
    assert list_overflowing_texts(page) == []
    assert (
        next(row for row in read_table(page, "#bill .day") if row[0] == "Balancing")[1:3]
        == ["\N{EN DASH}"] * 2
    )
    # Between the final run and the next interval's bill.
    page.fill("#position", str(final["billed_height"]))
    expect(page.locator("#bill .interval")).to_have_count(8 + 1)
    provisional = sum(float(item["bill"]["total"]) for item in site["intervals"][87:95])
    rows = dict(read_table(page, "#bill .account"))
    assert rows["Of that, provisional"] == f"{provisional:,.2f} EUR"
    assert f"{provisional + float(final['total']):,.2f} EUR" in rows.values()
    assert "are not listed" not in page.inner_text("#bill")
    seek_minute(page, api, 25 * 60)
    assert "Earlier provisional bills of " in page.inner_text("#bill")
    assert page.locator("#bill h3").all_inner_texts() == ["Provisional"]
    assert not any(name.startswith("Invoice") for name, _ in read_table(page, "#bill .account"))


def test_case_blocks_payouts_and_is_no_debt(incident_api):
    with open_page() as page:
        load_dashboard(page, incident_api)
        height = seek_minute(page, incident_api, incidents.RULING_MINUTE - 1)
        bills = [
            item["bill"]
            for item in incident_api.get_json(f"v1/site?height={height}")["intervals"]
            if item["bill"]
        ]
        blocked = float(bills[-1]["account"]["blocked"])
        assert blocked > 0 and f"keeps up to {blocked:,.2f} EUR of your money" in page.inner_text("#bill")


def test_solves_show_their_certificates_and_revisions(site_api):
    def change_solves(answer):
        answer["solves"][1].update(is_certified=False, revisions=["margins", "drift"])
        shortage = {"market": "heat", "imbalance_kw": 12, "start": "2027-01-11T00:00:00Z", "feeder": "north"}
        answer["solves"][2].update(revisions=["relief"], shortage=shortage)

    solves = site_api.get_json("v1/solves")["solves"]
    assert (solves[0]["is_certified"], solves[0]["revisions"]) == (True, [])
    with open_page(**PHONE) as page:
        change_answer(page, "solves", change_solves)
        load_dashboard(page, site_api)
        assert [row[-1] for row in read_table(page, "#solve tbody")[:2]] == ["Certified", "Provisional"]
        note = f"Solve {solves[1]['solve']} revised its terms: smaller margins and new drift."
        assert note in page.inner_text("#solve")
        assert "partial relief. Feeder north would have drawn 12 kW of heat" in page.inner_text("#solve")
        page.tap("#solve summary")
        assert "keeps less of a limit free" in page.inner_text("#solve dl")
        assert list_overflowing_texts(page) == []


def test_every_name_of_the_ledger_has_an_explanation(site_api):
    sources = "".join(path.read_text() for path in Path(gridquorum.market.__file__).parent.rglob("*.py"))
    expected = {
        "TRIGGERS": {item.name.lower() for item in Trigger},
        "FAILURE_CAUSES": {item.name.lower() for item in FailureCause},
        "REVISIONS": {item.name.lower() for item in Revision},
        "LINE_KINDS": {item.name.lower() for item in LineKind},
        "CONDITIONS": set(Condition),
        "RULES": set(re.findall(r'^RULE_\w+: Final = "(\w+)"', sources, re.MULTILINE)),
    }
    with open_page() as page:
        page.goto(site_api.url)
        tables = page.evaluate("async () => ({...await import('./terms.js'), ...await import('./rules.js')})")
    assert "false_meter" in expected["RULES"]
    assert {name: keys - tables[name].keys() for name, keys in expected.items()} == {
        name: set() for name in expected
    }
