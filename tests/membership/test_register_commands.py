"""The commands pass a meter's registers to the ledger. Mocks replace their network access."""

from unittest.mock import MagicMock

import pytest

from gridquorum.cli import member, proposals, times
from gridquorum.cli.submission import RejectedEntryError
from gridquorum.config.cards import write_card_file
from gridquorum.config.proposal_file import read_proposal_file
from gridquorum.config.times import format_time
from gridquorum.protocol.changes import MeteredJoin, SiteExit
from gridquorum.protocol.units import INTERVAL_MS
from tests.deployment.founders import run_command
from tests.membership.changing_district import create_site_card, start_district
from tests.membership.test_terms import apply_change


@pytest.fixture
def district(monkeypatch):
    district = start_district()
    district.commit(elapsed_ms=1000 - district.time_ms % 1000)
    monkeypatch.setattr(times, "get_time_ms", lambda: district.time_ms + 200 * INTERVAL_MS)
    monkeypatch.setattr(proposals, "load_members", lambda *_: district.members)
    monkeypatch.setattr(member, "load_credentials", lambda *_: district)
    monkeypatch.setattr(member, "read_members", lambda *_: district.members)
    monkeypatch.setattr(member, "submit_payload", MagicMock())
    return district


def run_exchange(time_ms, *options, exit_code=0):
    arguments = (
        "genesis.json",
        "--serial",
        "m1",
        "--key",
        "owner.key",
        "--time",
        format_time(time_ms),
        *options,
    )
    return run_command("member", "exchange-meter", *arguments, exit_code=exit_code)


def test_rebase_records_both_registers(district):
    run_exchange(district.time_ms, "--closing-wh", 30_005, 0, 0, 0, "--opening-wh", 1, 2, 3, 4)
    service = member.submit_payload.call_args.args[2]
    entries = [district.sign_with(service, "owner", 1), district.sign_with(service, "feeder", 0)]
    assert district.list_reasons(entries) == []
    installations = district.state.settlement.days.installations
    assert installations.closing_registers_wh[1].ravel().tolist() == [30_005, 0, 0, 0]
    assert installations.opening_registers_wh[-1].ravel().tolist() == [1, 2, 3, 4]


def test_repeated_record_is_confirmed_only_with_the_registers_that_have_applied(district, monkeypatch):
    def submit_payload(_path, _credentials, service, causes):
        entries = [district.sign_with(service, "owner", 1), district.sign_with(service, "feeder", 0)]
        for reason in district.list_reasons(entries):
            raise RejectedEntryError(causes[reason.name], reason.name)
        return MagicMock(**{"header.context.height": district.height})

    monkeypatch.setattr(member, "submit_payload", submit_payload)
    time_ms = district.time_ms
    assert "is saved" in run_exchange(time_ms, "--closing-wh", 30_005, 0, 0, 0)
    assert "already taken effect" in run_exchange(time_ms, "--closing-wh", 30_005, 0, 0, 0)
    assert "other registers" in run_exchange(time_ms, "--closing-wh", 30_006, 0, 0, 0, exit_code=1)


def test_impossible_record_is_not_submitted(district):
    assert "--opening-wh" in run_exchange(district.time_ms, "--opening-wh", 1 << 60, 0, 0, 0, exit_code=2)
    apply_change(district, SiteExit(1))
    end_ms = district.members.unmetered_intervals[1] * INTERVAL_MS
    assert format_time(end_ms) in run_exchange(end_ms + 1000, "--closing-wh", 1, 0, 0, 0, exit_code=2)
    member.submit_payload.assert_not_called()


def test_join_shows_and_records_its_opening_registers(district, tmp_path):
    card, path = create_site_card(3), tmp_path / "join.proposal"
    arguments = "member", "propose", "join", "genesis.json", "--output", path
    arguments += "--card", write_card_file(tmp_path, card), "--opening-wh", 1, 2, 3, 4
    assert "need each other" in run_command(*arguments, exit_code=2)
    assert "heat_supplied_wh = 4" in run_command(*arguments, "--time", format_time(district.time_ms))
    change = read_proposal_file(path, district.genesis.fingerprint).change
    assert change == MeteredJoin(card, district.time_ms, (1, 2, 3, 4))
