"""The endpoints, against the contents of a ledger that the market's rules produced."""

from datetime import datetime
from decimal import Decimal

import jsonschema
import numpy as np
import pytest
from openapi_spec_validator import validate
from typer.testing import CliRunner

from gridquorum.cli.main import app
from gridquorum.client import Schedule
from gridquorum.config.genesis_file import write_genesis_file
from gridquorum.config.key_files import KeyRole, write_key_file
from gridquorum.gateway.endpoints import ROUTES
from gridquorum.gateway.replay import CHECKPOINT_SPACING
from gridquorum.protocol.bills import Bill
from gridquorum.protocol.encoding import decode, decode_vector32, decode_vector64
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.outcome import DocumentKind
from gridquorum.protocol.units import INTERVAL_MS, PRICE_SCALE
from tests.audit.ledgers import OFFICE, PLANT, get_ledger
from tests.gateway.support import TOKEN, Api, serve_recording


def list_documents(kind):
    """Return pairs of a height and leaves."""
    blocks = enumerate(get_ledger().blocks, 1)
    return [(h, s.documents[0]) for h, s in blocks if s.block.header.outcome.document_kinds == (kind,)]


def list_bills():
    return [[decode(leaf, Bill) for leaf in leaves[1:]] for _, leaves in list_documents(DocumentKind.BILLS)]


def parse_interval(text):
    return int(datetime.fromisoformat(text).timestamp() * 1000) // INTERVAL_MS


@pytest.mark.parametrize("token", [None, TOKEN[:-1], TOKEN + "x", "é"])
def test_data_needs_the_token_and_the_dashboard_files_do_not(site_api, token):
    stranger = Api(site_api.url, token)
    for path in (*ROUTES, "/metrics", "/missing", "/main.js/../v1/plan"):
        assert stranger.get_json(path[1:], 401)["height"] == 0
    status, headers, body = stranger.request("")
    assert (status, body[:15]) == (200, b"<!doctype html>")
    assert "default-src 'self'" in headers["Content-Security-Policy"]


def test_every_answer_has_the_height_and_fits_the_openapi_document(site_api):
    document = site_api.get_json("openapi.json")
    validate(document)
    assert len(document["paths"]) == 12
    for schema in document["components"]["schemas"].values():
        assert all(field["description"] for field in schema.get("properties", {}).values())
    for path, item in document["paths"].items():
        answer = site_api.get_json(path[1:] + ("?query=header" if path == "/v1/proof" else ""))
        schema = item["get"]["responses"]["200"]["content"]["application/json"]["schema"]
        jsonschema.validate(answer, {**schema, "components": document["components"]})
        assert answer["height"] == len(get_ledger().blocks)


@pytest.mark.parametrize("index", [0, -1])
def test_schedule_and_prices_equal_the_ledgers(site_api, index):
    height, leaves = list_documents(DocumentKind.SCHEDULE)[index]
    schedule, query = Schedule.decode(leaves), "" if index else f"?height={height}"
    answer = site_api.get_json(f"v1/schedule{query}")
    assert answer["height"] == (len(get_ledger().blocks) if index else height)
    assert parse_interval(answer["start"]) == schedule.summary.first_interval
    assert [row["site_id"] for row in answer["rows"]] == ["grid", "plant", "office"]
    for row, expected in zip(answer["rows"], schedule.rows, strict=True):
        assert list(row["power_kw"].values()) == (decode_vector32(expected.power_w) / 1000).tolist()
    prices = list(site_api.get_json(f"v1/prices{query}")["prices_per_kwh"].values())
    np.testing.assert_allclose(prices, decode_vector64(schedule.summary.prices) / PRICE_SCALE, atol=1e-6)


def test_plan_has_every_interval_with_the_sums_of_the_sites_bills(site_api, auditor_api):
    plan, bills = auditor_api.get_json("v1/plan"), list_bills()
    assert plan == site_api.get_json("v1/plan")
    schedules = [Schedule.decode(leaves) for _, leaves in list_documents(DocumentKind.SCHEDULE)]
    intervals = [parse_interval(item["start"]) for item in plan["intervals"]]
    assert intervals == list(range(bills[0][0].interval, schedules[-1].summary.first_interval + 96))
    totals = [item["markets"]["electricity"] for item in plan["intervals"]]
    for total, by_site in zip(totals, bills, strict=False):
        members = by_site[PLANT], by_site[OFFICE]
        assert total["scheduled_kw"] == sum(max(bill.scheduled_w[0], 0) for bill in members) / 1000
        assert total["metered_kw"] == sum(max(bill.metered_wh[0], 0) for bill in members) * 4 / 1000
    # The interval in progress is unsettled, and precedes the schedule in force.
    current = intervals[len(bills)]
    binding = [item for item in schedules if item.summary.first_interval == current][-1]
    assert binding is not schedules[-1] and totals[len(bills)]["metered_kw"] is None
    draw_w = sum(max(int(decode_vector32(row.power_w)[0, 0]), 0) for row in binding.rows[PLANT:])
    assert totals[len(bills)]["scheduled_kw"] == draw_w / 1000
    repaid_kwh = plan["balancing_account"]["electricity"]["repaid_kwh"]
    assert repaid_kwh == pytest.approx(-sum(total["shift_kw"] for total in totals[: len(bills)]) / 4)
    assert repaid_kwh > 1


def test_solves_have_each_rounds_imbalance(site_api):
    ends = [end for stored in get_ledger().blocks if (end := stored.block.header.outcome.solve_end)]
    solves = site_api.get_json("v1/solves?count=128")["solves"][::-1]
    assert [(item["solve"], item["outcome"]) for item in solves] == [(end.solve, "published") for end in ends]
    for item, end in zip(solves, ends, strict=True):
        assert item["rounds"] == list(range(1, end.round_count + 1))
        assert item["imbalances_kw"][-1] == end.max_imbalance_w / 1000
    assert solves[0]["imbalances_kw"][0] > 10 > solves[0]["imbalances_kw"][-1]
    assert site_api.get_json("v1/solves?count=1")["solves"] == solves[-1:]


def test_flags_have_their_evidence_and_the_height_that_cleared_them(auditor_api):
    ledger = get_ledger()
    flags = {flag["rule"]: flag for flag in auditor_api.get_json("v1/flags")["flags"]}
    forgery, bid = flags["meter_forgery"], flags["out_of_bounds"]
    closed_height = ledger.find_height(lambda stored: 1 in stored.block.header.outcome.closed_cases)
    assert (forgery["site_id"], forgery["case"], forgery["closed_height"]) == ("office", 1, closed_height)
    assert (bid["site_id"], [entry["reason"] for entry in bid["rejected_entries"]]) == (
        "plant",
        ["out_of_bounds"],
    )
    assert bid["closed_height"] == ledger.find_height(
        lambda stored: (solve := stored.block.header.outcome.open_solve) and solve.solve == 2
    )


def test_site_gets_its_own_bills_and_their_recomputation(site_api):
    bills = [by_site[OFFICE] for by_site in list_bills()]
    site = site_api.get_json("v1/site")
    totals = [Decimal(item["bill"]["total"]) * 10**6 for item in site["intervals"] if item["bill"]]
    assert (site["site_id"], totals) == ("office", [bill.total_micros for bill in bills])
    assert Decimal(site["total"]) == sum(map(Decimal, site["totals"].values())) == sum(totals) / 10**6
    assert site["intervals"][-1]["scheduled_kw"] == {"electricity": 40, "heat": 0}
    statement = site_api.get_json("v1/statement?count=2")
    assert (Decimal(statement["total"]) * 10**6, statement["differing_row_count"]) == (sum(totals[-2:]), 0)


def test_gateway_reads_only_what_its_member_may(site_api, auditor_api):
    assert "only validators" in site_api.get_json("v1/proof?query=block", 403)["error"]
    assert auditor_api.get_json("v1/proof?query=block&height=3")["height"] == 3
    for path in ("v1/site", "v1/statement", "v1/proof?query=own_bill"):
        assert "owner or bidding key" in auditor_api.get_json(path, 403)["error"]


@pytest.mark.parametrize(
    ("path", "status", "message"),
    [
        ("v1/prices?height=0", 400, "`$.height`"),
        ("v1/prices?height=soon", 400, "`$.height`"),
        ("v1/prices?heigth=5", 400, "unknown field `heigth`"),
        ("v1/prices?height=5&height=6", 400, "repeated"),
        ("v1/solves?count=129", 400, "<= 128"),
        ("v1/proof", 400, "`query`"),
        ("v1/prices?height=1", 404, "no schedule has been published up to height 1"),
        (f"v1/prices?height={10**15}", 404, "not finalized"),
        ("v1/price", 404, "/openapi.json"),
    ],
)
def test_bad_request_is_refused_with_its_cause_and_the_height(site_api, path, status, message):
    answer = site_api.get_json(path, status)
    assert message in answer["error"] and answer["height"] == len(get_ledger().blocks)


@pytest.mark.parametrize(
    ("options", "token", "message"),
    [
        (["--host", "192.0.2.1"], TOKEN, "not loopback"),
        (["--certificate", "server.pem"], TOKEN, "given together"),
        ([], "short", "16 or more"),
        (["--key", "stranger.key"], TOKEN, "no member"),
    ],
)
def test_serve_refuses_an_unsafe_setup(tmp_path, monkeypatch, options, token, message):
    monkeypatch.chdir(tmp_path)
    write_genesis_file(tmp_path / "genesis.json", get_ledger().genesis)
    write_key_file(tmp_path / "auditor.key", get_ledger().district.keys.auditor, KeyRole.AUDITOR)
    write_key_file(tmp_path / "stranger.key", SigningKey.generate(), KeyRole.AUDITOR)
    (tmp_path / "gateway.token").touch(0o600)
    (tmp_path / "gateway.token").write_text(token)
    result = CliRunner().invoke(app, ["serve", "genesis.json", "--key", "auditor.key", *options])
    assert result.exit_code == 2 and message in result.stderr


@pytest.mark.parametrize("path", ["district", "plan", "solves", "failures", "validators", "cases", "site"])
def test_replay_of_the_last_height_equals_the_latest_answer(incident_api, path):
    height = len(incident_api.ledger.blocks)
    # Seeks on both sides of a checkpoint must leave no trace.
    for earlier_height in (CHECKPOINT_SPACING + 30, 1):
        assert incident_api.get_json(f"v1/{path}?height={earlier_height}")["height"] == earlier_height
    assert incident_api.get_json(f"v1/{path}?height={height}") == incident_api.get_json(f"v1/{path}")
    assert f"expected 1 to {height}" in incident_api.get_json(f"v1/{path}?height={height + 1}", 404)["error"]


def test_recurring_violations_stay_active_when_the_next_solve_opens(incident_api):
    first_flag = [flag for flag in incident_api.get_json("v1/flags")["flags"] if flag["site_id"] == "shop"][
        -1
    ]
    cases = incident_api.get_json(f"v1/cases?height={first_flag['closed_height']}")["cases"]
    assert [case["is_active"] for case in cases if case["flag"]["site_id"] == "shop"] == [True]


def test_violation_is_inactive_after_a_solve_without_one(site_api):
    cases = {case["flag"]["rule"]: case["is_active"] for case in site_api.get_json("v1/cases")["cases"]}
    assert cases["out_of_bounds"] is False


def test_case_that_is_older_than_the_history_is_still_listed(incident_api, monkeypatch):
    monkeypatch.setattr("gridquorum.gateway.follower.HISTORY_BLOCK_COUNT", 5)
    ledger, expected = incident_api.ledger, incident_api.get_json("v1/cases")["cases"]
    key, height = ledger.district.keys.sites[OFFICE].owner, len(ledger.blocks)
    with serve_recording(incident_api.directory, key, genesis=ledger.genesis) as api:
        assert api.get_json("v1/flags")["first_height"] == height - 5
        for query in ("", f"?height={height}"):
            cases = api.get_json(f"v1/cases{query}")["cases"]
            assert (
                [case for case in cases if case["flag"]["case"]]
                == [case for case in expected if case["flag"]["case"]]
                != []
            )
