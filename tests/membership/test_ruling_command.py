"""`ruling` says if the ledger will limit its penalty."""

from unittest.mock import MagicMock

import pytest

from gridquorum.cli import cases
from tests.membership.changing_district import ChangingDistrict


@pytest.mark.parametrize("excess_micros", [0, 1])
def test_penalty_above_the_limit_is_reported(excess_micros, monkeypatch, capsys):
    district = ChangingDistrict()
    monkeypatch.setattr(cases, "load_credentials", lambda *_: district)
    monkeypatch.setattr(cases, "read_members", lambda *_: district.members)
    monkeypatch.setattr(cases, "submit_payload", MagicMock())
    format_micros = district.genesis.parameters.account_unit.format_micros
    limit_micros = district.state.roster.topology.required_deposits_micros[1]
    cases.run_ruling(None, None, 1, "site-liable", "site-1", format_micros(limit_micros + excess_micros))
    assert (f"to {format_micros(limit_micros)};" in capsys.readouterr().out) == bool(excess_micros)
