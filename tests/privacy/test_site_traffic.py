"""Records every frame that a site's agent sends to any validator."""

import struct

import numpy as np
import pytest
from msgspec import structs

from gridquorum.client import Verifier
from gridquorum.protocol.client_messages import ClientMessage, Submit, Subscribe
from gridquorum.protocol.encoding import decode, decode_union, decode_vector32, encode
from gridquorum.protocol.entries import parse_entry
from gridquorum.protocol.outcome import Request
from gridquorum.protocol.payloads import Bid, Fallback, SolveRequest
from gridquorum.protocol.stages import CommitmentStage, StageKind
from gridquorum.site import specification as spec
from gridquorum.site.agent import SiteAgent
from gridquorum.site.agent_core import AgentCore
from gridquorum.site.agent_store import MemorySolveStore
from gridquorum.site.cost_mask import MIN_MASKING_SITE_COUNT, derive_cost_factor
from tests.client.fake_ledger import FIRST_INTERVAL, FakeCluster, FakeLedger, create_genesis, create_key
from tests.network.support import run_in_loop, wait_until
from tests.site.builders import create_controller, create_planner
from tests.site.test_agent import FixedClock

SITE = 2
KEY = create_key("site", SITE)
DEVICES = (
    spec.FixedLoad("electricity", "secret_furnace", 137.417),
    spec.CurtailableLoad("electricity", 1.0, 211.733, 0.3719, 0.61873),
    spec.Storage("electricity", 419.377, 83.219, 101.593, 0.9371, cost_per_kwh=0.01793),
    spec.Generator("heat", 307.931, 0.04391, quadratic_cost=0.000713),
    # Two, because a market's only load is its net power while the flexible devices are idle.
    spec.FixedLoad("heat", 1.0, 59.113),
    spec.FixedLoad("heat", 1.0, 23.971),
)


def create_core(genesis, devices, mask_fraction=None):
    planner = create_planner(*devices, start=FIRST_INTERVAL, secret_furnace=np.ones(200))
    planner.specification = structs.replace(
        planner.specification, kind="secret_smelter", cost_mask_fraction=mask_fraction
    )
    return AgentCore(genesis, SITE, KEY, create_controller(planner), MemorySolveStore(), FixedClock())


async def record_frames(cluster, devices):
    """Run a solve of two rounds on a fresh ledger, with the frames as they are before TLS."""
    frames, ledger = [], FakeLedger(cluster.genesis)
    cluster.ledger = ledger
    for validator in cluster.validators:

        def handle_frame(connection, frame, validator=validator):
            frames.append(bytes(frame))
            type(validator).handle_frame(validator, connection, frame)

        validator.ledger, validator.handle_frame = ledger, handle_frame
    rows = []
    agent = SiteAgent(create_core(cluster.genesis, devices), Verifier(cluster.genesis), rows.append)
    agent.submit_entry(agent.core.sign_payload(SolveRequest(SITE, 1)))
    for advance_ledger in (ledger.finalize, ledger.open_round, ledger.open_round, ledger.publish):
        await wait_until(lambda: ledger.pending and cluster.get_subscription_count() == 2)
        advance_ledger()
        cluster.announce()
    await wait_until(lambda: rows)
    agent.close()
    await wait_until(lambda: cluster.get_subscription_count() == 0)
    return frames


def list_encodings(value):
    if isinstance(value, str):
        return [value.encode()]
    encodings = [struct.pack(order + code, value) for order in "<>" for code in "df"] + [repr(value).encode()]
    # In W, and at the scale of prices. A smaller integer could match by chance.
    integers = [item for item in (round(value * 1000), round(value * 2**24)) if 1 << 14 < item < 1 << 31]
    return encodings + [
        struct.pack(order + "i", sign * i) for i in integers for order in "<>" for sign in (1, -1)
    ]


def find_values(frames, values):
    return [
        value for value in values if any(item in frame for item in list_encodings(value) for frame in frames)
    ]


@run_in_loop
async def test_site_sends_only_its_net_power_and_no_cost_device_or_load():
    frames = await record_frames(await FakeCluster.start(), DEVICES)
    messages = [decode_union(frame, ClientMessage) for frame in frames]
    entries = [parse_entry(message.entry) for message in messages if isinstance(message, Submit)]
    # Every byte belongs to one of these fields.
    assert list(map(encode, messages)) == frames
    assert all(entry.data[96:] == encode(entry.payload) for entry in entries)
    records = {*map(type, messages), *(type(entry.payload) for entry in entries)}
    assert {record: record.__struct_fields__ for record in records} == {
        Subscribe: ("site", "is_relay", "preferred_validators", "accepts_early_requests", "signed_voters"),
        Submit: ("entry", "authenticator", "needs_receipt"),
        SolveRequest: ("site", "sequence", "withdrawn_solve", "is_urgent"),
        Fallback: ("site", "sequence", "first_interval", "power_w"),
        Bid: ("site", "solve", "round", "power_w", "has_notice", "view", "is_relaxed"),
    }
    numbers = [
        v for device in DEVICES for v in structs.astuple(device) if isinstance(v, float) and v not in (0, 1)
    ]
    names = ["secret_furnace", "secret_smelter", *(device.type_name for device in DEVICES)]
    assert len(numbers) == 14 and find_values(frames, numbers + names) == []
    bid = next(entry.payload for entry in entries if isinstance(entry.payload, Bid))
    net_kw = int(decode_vector32(bid.power_w)[0, 0]) / 1000
    assert find_values(frames, [net_kw]) == [net_kw]


@run_in_loop
async def test_sites_with_equal_net_power_send_equal_bytes():
    cluster = await FakeCluster.start()
    plain = [spec.FixedLoad("electricity", 1.0, 100)]
    with_generator = [
        spec.FixedLoad("electricity", 1.0, 250),
        spec.Generator("electricity", 150, 0.07, min_kw=150),
    ]
    frames = set(await record_frames(cluster, plain))
    assert set(await record_frames(cluster, with_generator)) == frames
    assert set(await record_frames(cluster, [spec.FixedLoad("electricity", 1.0, 101)])) != frames


@pytest.mark.parametrize("kind", StageKind)
def test_bid_shows_of_its_switchable_devices_only_whether_any_is_relaxed(kind):
    def sign_bid(*devices):
        ledger = FakeLedger(create_genesis([1] * 4))
        ledger.price = 0.1
        header = ledger.open_round()
        request = decode(ledger.requests.leaves[SITE], Request)
        stage = CommitmentStage(1, kind, threshold_w=1_000_000)
        (entry,) = create_core(ledger.genesis, devices).answer_request(
            header, structs.replace(request, stage=stage)
        )
        return entry

    idle = spec.Generator("electricity", 150, 0.9, min_on_kw=70, min_up_minutes=120)
    load, heat_pump = (
        spec.FixedLoad("electricity", 1.0, 100),
        spec.HeatPump(30, 0.5, min_on_kw=9, start_cost=5),
    )
    entry = sign_bid(load, idle)
    assert entry.data == sign_bid(load, heat_pump, heat_pump).data
    assert entry.payload == structs.replace(sign_bid(load).payload, is_relaxed=kind is not StageKind.FIRM)


def infer_curtailment_cost(mask_fraction):
    """Probe as a validator could: a partly curtailed bid shows the marginal cost."""
    ledger = FakeLedger(create_genesis([1] * 4))
    core = create_core(
        ledger.genesis, [spec.CurtailableLoad("electricity", 1.0, 200, 0.0, 0.5)], mask_fraction
    )
    ledger.price = 0.4
    header = ledger.open_round()
    (entry,) = core.answer_request(header, decode(ledger.requests.leaves[SITE], Request))
    return ledger.price + decode_vector32(entry.payload.power_w)[0, 0] / ledger.step_w


def test_bids_reveal_the_masked_cost_and_the_same_one_after_a_restart():
    assert infer_curtailment_cost(0.0) == pytest.approx(0.5, abs=1e-5)
    factor = derive_cost_factor(spec.SiteSpecification("site", cost_mask_fraction=0.05), 3, KEY)
    assert abs(factor - 1) > 0.002
    assert (
        infer_curtailment_cost(0.05) == infer_curtailment_cost(0.05) == pytest.approx(0.5 * factor, abs=1e-5)
    )


def test_mask_is_on_by_default_in_a_large_district_only():
    site, keys = spec.SiteSpecification("site"), [create_key("site", index) for index in range(200)]
    factors = [derive_cost_factor(site, MIN_MASKING_SITE_COUNT, key) for key in keys]
    assert 0.95 <= min(factors) < 0.955 and 1.045 < max(factors) <= 1.05
    assert derive_cost_factor(site, MIN_MASKING_SITE_COUNT - 1, KEY) == 1
