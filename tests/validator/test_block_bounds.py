"""Counts the work of the blocks for which `docs/architecture.md` names no sufficient bound."""

from unittest import mock

import pytest

from gridquorum.market.metering import pages
from gridquorum.market.transition.changes import MAX_BLOCK_CHANGE_COUNT
from gridquorum.protocol.blocks import Batch
from gridquorum.protocol.cases import MeterService
from gridquorum.protocol.changes import SiteJoin
from gridquorum.protocol.encoding import ZERO_DIGEST
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.outcome import DocumentKind
from gridquorum.protocol.payloads import Reading
from gridquorum.protocol.units import IDLE_BLOCK_INTERVAL_MS, INTERVAL_MS
from gridquorum.validator.batches.entry_costs import EntryCosts
from gridquorum.validator.limits import Limits, compute_charged_batch_size
from tests.known_bugs import mark_known_bug
from tests.membership.changing_district import create_meter_card, create_site_card, start_district
from tests.validator.test_entry_costs import count_window_entries
from tests.validator.test_relay_window import VALIDATOR_COUNT

# At 40,000 sites, this many take the time that `docs/performance.md` aims at for a block.
MAX_REPACKED_PAGE_COUNT = 260
DISHONEST_LEADER = mark_known_bug("journal/bugs/bug-dishonest-leader-fills-costly-block.md")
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


@pytest.mark.parametrize("site_count", [400, pytest.param(4000, marks=DISHONEST_LEADER)])
def test_largest_valid_block_of_service_records_executes_within_the_block_age(site_count):
    """The cost of a record is the relays' own estimate."""
    district, limits = start_district(), Limits(site_count, VALIDATOR_COUNT)
    entry = sign_service_record(district)
    entry_count = limits.max_block_bytes // compute_charged_batch_size(Batch(0, 0, (entry.data,)))
    entry_ns = EntryCosts(limits).estimate_weight(entry, district.state, False) * limits.weight_unit_ns
    assert entry_count * entry_ns // 1_000_000 <= limits.max_block_age_ms


@pytest.mark.parametrize("site_count", [400, pytest.param(4000, marks=SERVICE_BURST)])
def test_idle_blocks_hold_a_service_record_of_every_site_within_60_s(site_count):
    district = start_district()
    window_count = count_window_entries(
        district, [sign_service_record(district) for _ in range(10)], site_count
    )
    assert window_count * VALIDATOR_COUNT * (60_000 // IDLE_BLOCK_INTERVAL_MS) >= site_count


@mark_known_bug("journal/bugs/bug-roster-document-grows.md")
def test_block_with_one_change_publishes_a_bounded_number_of_roster_leaves():
    district = start_district()
    for index in range(3, MAX_BLOCK_CHANGE_COUNT + 4):
        district.commit(district.sign_approvals(SiteJoin(create_site_card(index))))
    documents = dict(zip(district.outcome.document_kinds, district.transition.documents, strict=True))
    assert len(documents[DocumentKind.ROSTER].leaves) <= MAX_BLOCK_CHANGE_COUNT
