"""A large district's validator that catches up gets one handshake of each client, and one once it serves."""

import asyncio
from contextlib import closing

import pytest

from gridquorum.client import Client, Reader, ReadError, Verifier
from gridquorum.network.dialer import MAX_BACKOFF_S
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.validator.catch_up.sync import CatchUp
from gridquorum.validator.hosting import waiting_clients
from gridquorum.validator.hosting.process import ValidatorProcess
from gridquorum.validator.voting.recovery import VoteRecovery
from tests.fixtures.district import RunningDistrict, load_credentials
from tests.fixtures.generate import FOUNDER_NAMES, found_district
from tests.network.support import run_in_loop, wait_until


@pytest.mark.parametrize(("owner", "name"), [(CatchUp, "is_near_tip"), (VoteRecovery, "is_ready")])
@run_in_loop
async def test_client_does_not_redial_until_the_validator_can_serve(tmp_path, monkeypatch, owner, name):
    district = RunningDistrict(tmp_path, (found_district(tmp_path).first_interval - 1) * INTERVAL_MS)
    genesis, key = load_credentials(tmp_path / "M-grid/meter.toml")
    authorize, dialed_indexes = ValidatorProcess._authorize, []

    def record_handshake(validator, client_key):
        if client_key == key.public_key:
            dialed_indexes.append(validator.node.index)
        return authorize(validator, client_key)

    monkeypatch.setattr(ValidatorProcess, "_authorize", record_handshake)
    monkeypatch.setattr(waiting_clients, "MIN_SITE_COUNT", 0)
    async with district:
        for validator_name in FOUNDER_NAMES:
            district.start_validator(validator_name)
        validators = list(district.validators.values())
        await wait_until(lambda: all(item.get_status().is_serving for item in validators))
        get_value, laggard = getattr(owner, name).fget, validators[0]
        lagging_parts = [laggard.node.catch_up, laggard.node.recovery]
        monkeypatch.setattr(owner, name, property(lambda part: part not in lagging_parts and get_value(part)))

        with closing(Reader(Verifier(genesis), key)) as reader, pytest.raises(ReadError, match="closed"):
            await reader.read_status(0)
        await wait_until(lambda: not laggard.client_links.waiting)
        dialed_indexes.clear()
        with closing(Client(Verifier(genesis), key, first_validator=0)) as client:
            # As for a site, which keeps dialing its standbys.
            client.has_standbys = True
            client.links.set_width(client.links.candidate_count)
            await wait_until(lambda: 0 in dialed_indexes and client.links.relay not in (None, 0))
            await asyncio.sleep(2 * MAX_BACKOFF_S)
            assert dialed_indexes.count(0) == 1
            assert 0 not in client.links.connections

            lagging_parts.clear()
            await wait_until(
                lambda: key.public_key in [item.remote_key for item in laggard.client_links.connections]
            )
            assert dialed_indexes.count(0) == 2
            assert not client.links.invalid_counts
