"""A restarted validator must not get more handshakes than it can serve."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from gridquorum.client.links import Links, create_validator_order
from gridquorum.network import dialer
from gridquorum.protocol.votes import Committee
from tests.client.fake_ledger import create_genesis, create_key
from tests.network.support import run_in_loop, wait_until

VALIDATOR_COUNT = 31
CANDIDATE_COUNT = 11
HANDSHAKE_CPU_S = 1.3e-3
MAX_RELAYED_HANDSHAKES_PER_SECOND = 2200
ATTEMPT_COUNT = 1000


async def record_delays(site_count, is_port_open):
    """Return one site's delays after failed attempts, by the validator's port."""
    delays_by_port = {}

    async def refuse(card, *_, on_open):
        asyncio.current_task().set_name(card.port)
        if len(delays_by_port.setdefault(card.port, [])) == ATTEMPT_COUNT:
            await asyncio.Future()
        if is_port_open:
            on_open(mock.Mock(), 0.0)
        raise ConnectionError

    async def record_delay(delay_s):
        delays_by_port[int(asyncio.current_task().get_name())].append(delay_s)

    committee, key = Committee.from_genesis(create_genesis(range(1, VALIDATOR_COUNT + 1))), create_key("site")
    order = create_validator_order(VALIDATOR_COUNT, key.public_key, 0)
    links = Links(committee, key, order, CANDIDATE_COUNT, mock.Mock(), lambda: site_count)
    fake_asyncio = SimpleNamespace(sleep=record_delay, get_running_loop=asyncio.get_running_loop)
    with mock.patch.multiple(dialer, connect=refuse, asyncio=fake_asyncio):
        links.set_width(CANDIDATE_COUNT)
        await wait_until(lambda: len(delays_by_port) == CANDIDATE_COUNT)
        links.set_width(0)
    return delays_by_port


def compute_validator_rate(site_count, delays_by_port):
    site_rate = sum(len(delays_s) / sum(delays_s) for delays_s in delays_by_port.values())
    return site_rate * site_count / VALIDATOR_COUNT


@pytest.mark.parametrize("site_count", [400, 4000, 40_000])
@run_in_loop
async def test_redials_after_failed_handshakes_take_about_a_third_of_a_core_at_most(site_count):
    delays_by_port = await record_delays(site_count, is_port_open=True)
    assert compute_validator_rate(site_count, delays_by_port) * HANDSHAKE_CPU_S < 0.4
    assert max(delays_by_port[1]) < max(1, site_count / 1500)


@pytest.mark.parametrize("site_count", [400, 4000, 40_000])
@run_in_loop
async def test_redials_of_a_closed_port_come_soon_and_within_the_rate_of_the_relay_processes(site_count):
    delays_by_port = await record_delays(site_count, is_port_open=False)
    assert compute_validator_rate(site_count, delays_by_port) < MAX_RELAYED_HANDSHAKES_PER_SECOND
    assert max(map(max, delays_by_port.values())) <= max(1, site_count / 2500)


@run_in_loop
async def test_redials_of_a_closed_port_take_about_a_third_of_a_core_at_most_in_a_small_district():
    """Its validators have no relay processes."""
    delays_by_port = await record_delays(400, is_port_open=False)
    assert compute_validator_rate(400, delays_by_port) * HANDSHAKE_CPU_S < 0.4
