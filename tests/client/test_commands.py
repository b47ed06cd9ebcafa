"""What `gridquorum payment` reports, as an example of the commands that sign an owner's entry."""

from pathlib import Path

import pytest

import gridquorum.client
from gridquorum.cli import payments, submission
from gridquorum.config.client_config import Credentials
from gridquorum.protocol.errors import ServiceError
from gridquorum.protocol.payments import Payment, PaymentBatch
from tests.market.district import create_key
from tests.market.ledger_client import LedgerClient


@pytest.fixture
def client(monkeypatch):
    client = LedgerClient()
    credentials = Credentials(client.district.genesis, create_key("holder", 0))
    monkeypatch.setattr(gridquorum.client, "Client", lambda *_: client)
    monkeypatch.setattr(
        gridquorum.client.Verifier, "get_cached_header", lambda _, height: client.headers[height]
    )
    monkeypatch.setattr(submission, "is_finished_run", lambda _: False)
    monkeypatch.setattr(payments, "load_credentials", lambda *_: credentials)
    monkeypatch.setattr(payments, "read_members", lambda *_: client.district.members)
    return client


def sign_records(client, owners, amount_micros, sequence=1):
    batch = PaymentBatch(sequence, 1, (Payment(1, amount_micros),))
    return [client.district.sign_with(batch, "holder", owner) for owner in owners]


def record_payment():
    payments.run_payment(Path(), Path(), 1, ["site-1=1"])


def test_record_is_not_confirmed_if_others_complete_its_number_in_its_block(client):
    client.create_blocks = lambda entry: [[entry, *sign_records(client, (1, 2), 7)]]
    with pytest.raises(ServiceError, match="not confirmed"):
        record_payment()


def test_resent_record_is_reported_as_of_its_first_block(client, capsys):
    height = client.district.height + 1
    client.create_blocks = lambda entry: [[entry, *sign_records(client, (1,), 1_000_000)], [entry]]
    record_payment()
    assert capsys.readouterr().out == f"The record is saved at height {height}; batch 1 has taken effect\n"


def test_owner_whose_clock_was_ahead_signs_again_with_the_ledgers_number(client, capsys):
    client.district.commit(sign_records(client, (0,), 7, 1 << 50) + sign_records(client, (1,), 1_000_000))
    record_payment()
    assert "has taken effect" in capsys.readouterr().out
