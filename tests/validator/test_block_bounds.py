"""Counts the work of the blocks for which `docs/architecture.md` names no sufficient bound."""

from types import SimpleNamespace
from unittest import mock

import pytest

from gridquorum.market.metering import pages
from gridquorum.market.transition.changes import MAX_BLOCK_CHANGE_COUNT
from gridquorum.protocol.blocks import Batch
from gridquorum.protocol.cases import MeterService, Ruling, Verdict
from gridquorum.protocol.changes import Proposal, SiteExit, SiteJoin
from gridquorum.protocol.encoding import ZERO_DIGEST
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.outcome import DocumentKind
from gridquorum.protocol.payloads import ProposalApproval, Reading, SolveRequest
from gridquorum.protocol.payments import Payment, PaymentBatch, Tariff
from gridquorum.protocol.units import IDLE_BLOCK_INTERVAL_MS, INTERVAL_MS
from gridquorum.protocol.votes import Committee
from gridquorum.validator.batches.dissemination import Dissemination
from gridquorum.validator.limits import Limits
from gridquorum.validator.messages import BatchMessage
from tests.known_bugs import mark_known_bug
from tests.membership.changing_district import create_meter_card, create_site_card, start_district
from tests.validator.test_entry_costs import count_window_entries
from tests.validator.test_relay_window import VALIDATOR_COUNT

# At 40,000 sites, this many take the time that `docs/performance.md` aims at for a block.
MAX_REPACKED_PAGE_COUNT = 260
SERVICE_BURST = mark_known_bug("journal/bugs/bug-service-records-wait-for-receipts.md")


def sign_service_record(district):
    service = MeterService(1, 1, 0, create_meter_card("new"), 0)
    return sign_entry(service, SigningKey.generate(), district.genesis.fingerprint)


@mark_known_bug("journal/bugs/bug-dispersed-readings-slow-block.md")
def test_block_repacks_a_bounded_number_of_pages():
    district, reading_count = start_district(), MAX_REPACKED_PAGE_COUNT + 40
    drawn_wh, entries = district.meters[1][0], []
    for count in range(1, reading_count + 1):
        time_ms = district.time_ms + count * INTERVAL_MS
        reading = Reading(time_ms, time_ms, (drawn_wh + count, 0, 0, 0), ZERO_DIGEST)
        entries.append(district.sign_with(reading, "meter", 1))
    with mock.patch.object(pages, "_store_page", wraps=pages._store_page) as store_page:
        outcome = district.commit(entries, elapsed_ms=reading_count * INTERVAL_MS)
    if outcome.rejections:
        pytest.fail(f"the readings must be valid: {outcome.rejections[0]}")
    assert len({call.args[1] for call in store_page.call_args_list}) <= MAX_REPACKED_PAGE_COUNT


@pytest.mark.parametrize("validator_count", [4, 31, 64])
@pytest.mark.parametrize("site_count", [400, 4000, 40_000, 100_000])
def test_largest_valid_block_of_any_costly_entry_executes_within_half_of_the_block_age(
    site_count, validator_count
):
    """The cost of an entry is the relays' own estimate. An honest relay can still publish each."""
    limits, key, proposal = (
        Limits(site_count, validator_count),
        SigningKey.generate(),
        Proposal(SiteExit(1), 1),
    )
    payloads = [
        MeterService(1, 1, 0, create_meter_card("new"), 0),
        Tariff(0, 1, 0, bytes(768), bytes(768)),
        proposal,
        ProposalApproval(0, proposal),
        Ruling(1, 1, Verdict.DISMISSED),
        PaymentBatch(1, 1, (Payment(1, 1),)),
        SolveRequest(1, 1),
    ]
    for payload in payloads:
        entry = sign_entry(payload, key, ZERO_DIGEST)
        size = limits.compute_charged_size(Batch(0, 0, (entry.data,)))
        block_ms = limits.max_block_bytes // size * limits.estimate_cost_ns(type(payload)) // 1_000_000
        assert 0 < block_ms <= limits.max_block_age_ms / 2, payload
        assert (
            size
            == max(len(entry.data), limits.get_entry_charge(entry))
            <= limits.max_pool_bytes_per_relay // 2
        )


def test_pooled_batch_has_one_size_whether_it_arrived_before_or_after_a_join():
    limits, committee = (
        Limits(40_000, VALIDATOR_COUNT),
        Committee(ZERO_DIGEST, 0, (None,) * VALIDATOR_COUNT, 4096),
    )
    authenticator = SimpleNamespace(check_tags=lambda *_: ({}, None), is_authentic=lambda *_: True)
    dissemination = Dissemination(committee, 0, limits, authenticator, None, lambda: 0)
    batch = Batch(1, 0, (sign_service_record(start_district()).data,))
    dissemination.receive(1, BatchMessage(batch), 0, 0)
    old_size = dissemination.pool.batches[batch.digest].size
    limits.set_site_count(40_100)
    dissemination.update_charges()
    assert old_size < dissemination.pool.batches[batch.digest].size == limits.compute_charged_size(batch)


@pytest.mark.parametrize("site_count", [400, 4000, pytest.param(40_000, marks=SERVICE_BURST)])
def test_idle_blocks_hold_a_service_record_of_every_site_within_60_s(site_count):
    district = start_district()
    window_count = count_window_entries(
        district, [sign_service_record(district) for _ in range(50)], site_count
    )
    assert window_count * VALIDATOR_COUNT * (60_000 // IDLE_BLOCK_INTERVAL_MS) >= site_count


@mark_known_bug("journal/bugs/bug-roster-document-grows.md")
def test_block_with_one_change_publishes_a_bounded_number_of_roster_leaves():
    district = start_district()
    for index in range(3, MAX_BLOCK_CHANGE_COUNT + 4):
        district.commit(district.sign_approvals(SiteJoin(create_site_card(index))))
    documents = dict(zip(district.outcome.document_kinds, district.transition.documents, strict=True))
    assert len(documents[DocumentKind.ROSTER].leaves) <= MAX_BLOCK_CHANGE_COUNT
