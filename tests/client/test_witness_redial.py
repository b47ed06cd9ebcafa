"""A lone running agent reaches a restarted validator in time for the quorum to resume within 10 s."""

from contextlib import closing

import pytest

from gridquorum.client import Client, Verifier
from gridquorum.network.dialer import MAX_BACKOFF_S
from gridquorum.validator.voting.witnesses import WITNESS_TIMEOUT_MS
from tests.client.fake_ledger import create_key
from tests.client.test_forks import GENESIS
from tests.known_bugs import mark_known_bug
from tests.network.support import run_in_loop
from tests.simulator.witnesses import RESUME_TIMEOUT_MS

LATE_WITNESS = mark_known_bug("journal/bugs/bug-one-witness-resumes-late.md")


@pytest.mark.parametrize("site_count", [400, pytest.param(10_000, marks=LATE_WITNESS)])
@run_in_loop
async def test_redial_of_a_closed_port_leaves_time_for_the_wait_for_witnesses(site_count):
    verifier = Verifier(GENESIS)
    verifier.site_count = site_count
    with closing(Client(verifier, create_key("meter"))) as client:
        limits = map(client.links._get_limits, range(len(GENESIS.validators)))
        redial_s = max(MAX_BACKOFF_S, *(item.redial_windows_s[0] for item in limits))
    assert 1000 * redial_s + WITNESS_TIMEOUT_MS <= RESUME_TIMEOUT_MS
