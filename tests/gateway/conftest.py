import pytest

from tests.audit.ledgers import OFFICE, get_ledger, write_copy
from tests.gateway.incidents import create_incident_ledger
from tests.gateway.support import serve_ledger, serve_recording


@pytest.fixture(scope="session")
def ledger_directory(tmp_path_factory):
    return write_copy(tmp_path_factory.mktemp("ledger"), get_ledger())


@pytest.fixture(scope="session")
def site_api(ledger_directory):
    with serve_recording(ledger_directory, get_ledger().district.keys.sites[OFFICE].owner) as api:
        yield api


@pytest.fixture(scope="session")
def auditor_api(ledger_directory):
    with serve_recording(ledger_directory, get_ledger().district.keys.auditor) as api:
        yield api


@pytest.fixture(scope="session")
def incident_api(tmp_path_factory):
    with serve_ledger(tmp_path_factory.mktemp("incidents"), create_incident_ledger) as api:
        yield api
