"""The entry filter's properties, on blocks in which a faulty relay mixes honest entries with any others."""

from collections import Counter
from random import Random

import pytest
from msgspec.structs import replace

from gridquorum import market
from gridquorum.market.membership.membership import MAX_REJOIN_COUNT
from gridquorum.market.membership.quotas import (
    BURST_BYTES,
    BYTES_PER_SECOND,
    METER_LIMITS,
    READING_BURST_BYTES,
    BlockCharges,
    QuotaKind,
    compute_shared_limits,
)
from gridquorum.market.transition.freshness import MAX_FRESH_BID_COUNT
from gridquorum.protocol.blocks import MAX_BATCH_ENTRY_COUNT, Batch, Context
from gridquorum.protocol.cases import Dispute, MeterService
from gridquorum.protocol.encoding import ZERO_DIGEST
from gridquorum.protocol.entries import MAX_ENTRY_SIZE, parse_entry, sign_entry
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payloads import Bid, Reading, Rejoin, ResendRequest, SolveRequest
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.validator.execution import execute_batches, execute_genesis
from tests.market.district import FIRST_INTERVAL, ROUND_MS, District, create_key

SITE_COUNT, HOSTILE_SITE = 4, 2
START_MS, DAY_MS = FIRST_INTERVAL * INTERVAL_MS, 96 * INTERVAL_MS
SHARED_LIMITS = compute_shared_limits(SITE_COUNT)


class FilteredDistrict(District):
    """Executes each block as a validator does, and checks that the stored block replays identically."""

    def __init__(self, **parameters):
        super().__init__(SITE_COUNT, **parameters)
        self.tip, self.time_ms = execute_genesis(self.genesis), START_MS
        self.last_readings, self.forged_digests = {}, set()

    @property
    def outcome(self):
        return self.tip.header.outcome

    def commit(self, entries=(), elapsed_ms=ROUND_MS, batch_size=MAX_BATCH_ENTRY_COUNT):
        self.height += 1
        self.time_ms += elapsed_ms
        view, closes_round = self.height, self.state.solve is not None
        context = Context(0, view, self.height, view - 1, self.tip.header.digest, self.time_ms, closes_round)
        starts = range(0, len(entries), batch_size)
        batches = tuple(self._create_batch(entries[start : start + batch_size]) for start in starts)
        self.tip = execute_batches(self.state, context, batches)
        replayed = execute_batches(self.state, context, self.tip.block.batches)
        assert self.tip.block.matches_header()
        assert (replayed.block, replayed.unfiltered_batches) == (self.tip.block, None)
        quotas = [item.state.membership.quotas for item in (replayed, self.tip)]
        assert repr(quotas[0]) == repr(quotas[1])
        self.state = self.tip.state
        return self.outcome

    def list_verdicts(self, entry):
        """Return the last block's reason, or None, for each retained copy of `entry`."""
        reasons = {item.entry_index: item.reason for item in self.outcome.rejections}
        return [reasons.get(index) for index, item in enumerate(self.tip.block.entries) if item == entry]

    def sign_as(self, role, index, payload):
        return sign_entry(payload, create_key(role, index), self.genesis.fingerprint)

    def sign_reading(self, site, time_ms=None):
        previous = self.last_readings.get(site)
        sequence, digest = (previous.payload.sequence + 1, previous.digest) if previous else (1, ZERO_DIGEST)
        reading = Reading(sequence, time_ms or self.time_ms, (sequence, 0, 0, 0), digest)
        self.last_readings[site] = self.sign_as("meter", site, reading)
        return self.last_readings[site]

    def forge(self, entry, number):
        forgery = parse_entry(entry.data[:32] + number.to_bytes(64) + entry.data[96:])
        self.forged_digests.add(forgery.digest)
        return forgery

    def create_flood(self):
        """Return forgeries that exhaust both shared quotas."""
        bid = self.sign(Bid(0, 0, 0, bytes(768)), 0)
        dispute = self.sign_as("owner", 0, Dispute(1, "\U0001f600" * 900))
        counts = [(entry, SHARED_LIMITS.burst_bytes // len(entry.data) + 1) for entry in (bid, dispute)]
        return [self.forge(entry, number) for entry, count in counts for number in range(count)]

    def _create_batch(self, entries):
        forged_indexes = (index for index, entry in enumerate(entries) if entry.digest in self.forged_digests)
        return Batch(0, self.height, tuple(entry.data for entry in entries), tuple(forged_indexes))


def draw_hostile_entries(district, history, random):
    """Return copies, forgeries, an unknown key's entries, and a hostile site's own ones."""
    entries = random.choices(history, k=150) if history else []
    entries += [district.forge(entry, random.getrandbits(64)) for entry in entries[:50]]
    for number in range(100 * district.height, 100 * district.height + 10):
        dispute = Dispute(1, "\U0001f600" * 900, number)
        entries += [district.sign_as(role, HOSTILE_SITE, dispute) for role in ("owner", "unknown")]
        if district.state.solve is not None:
            entries.append(district.create_bid(HOSTILE_SITE, number))
    return entries


@pytest.mark.parametrize("seed", range(3))
def test_flood_costs_honest_keys_nothing_and_stays_within_the_quotas(seed):
    district, random, history, stored_sizes = (
        FilteredDistrict(min_round_count=20),
        Random(seed),
        [],
        Counter(),
    )
    honest_sites = [site for site in district.sites if site != HOSTILE_SITE]
    for _ in range(50):
        honest = [district.sign_reading(site) for site in honest_sites]
        honest.append(district.sign_as("vote", 0, Rejoin(0, random.randbytes(32))))
        honest += district.create_bids([HOSTILE_SITE]) if district.state.solve else []
        history += honest
        entries = honest + draw_hostile_entries(district, history, random)
        random.shuffle(entries)
        district.commit(entries, batch_size=random.randint(1, 64))
        assert [district.list_verdicts(entry) for entry in honest] == [[None]] * len(honest)
        assert {flag.site for flag in district.outcome.flags} <= {HOSTILE_SITE}
        for entry in district.tip.block.entries:
            if entry not in honest:
                is_own = entry.digest not in district.forged_digests and entry not in history
                stored_sizes[entry.public_key if is_own else type(entry.payload) is Bid] += len(entry.data)
    elapsed_s = (district.time_ms - START_MS) / 1000
    shared_bytes = SHARED_LIMITS.burst_bytes + SHARED_LIMITS.bytes_per_second * elapsed_s + MAX_ENTRY_SIZE
    own_bytes = BURST_BYTES + BYTES_PER_SECOND * elapsed_s + MAX_ENTRY_SIZE
    assert BURST_BYTES <= stored_sizes.pop(create_key("owner", HOSTILE_SITE).public_key) <= own_bytes
    bid_bytes = stored_sizes.pop(district.keys[HOSTILE_SITE].public_key) + stored_sizes.pop(True)
    assert SHARED_LIMITS.burst_bytes <= bid_bytes <= shared_bytes + 50 * MAX_FRESH_BID_COUNT * 900
    assert SHARED_LIMITS.burst_bytes <= stored_sizes.pop(False) <= shared_bytes
    assert not stored_sizes


def test_discarded_entries_leave_the_header_and_the_state_of_an_empty_block():
    districts = [FilteredDistrict(checkpoint_block_count=1) for _ in range(2)]
    for district, flood_count in zip(districts, (0, 1), strict=True):
        district.time_ms -= DAY_MS
        district.commit(flood := district.create_flood())
        district.commit(flood * flood_count, elapsed_ms=1)
    assert districts[1].tip.unfiltered_batches and districts[1].tip.header.is_checkpoint
    assert districts[0].tip.block == districts[1].tip.block
    restored = market.restore_state(
        district.genesis, market.encode_state(district.state), district.state.root
    )
    assert restored.membership.quotas == district.state.membership.quotas


def test_solve_of_200_rounds_keeps_every_bid_under_a_flood():
    district = FilteredDistrict(min_round_count=200)
    district.commit(district.create_flood())
    district.open_solve()
    old_bids = []
    while district.state.solve is not None:
        bids = district.create_bids()
        district.commit([*old_bids[-12:], *bids])
        assert [district.list_verdicts(bid) for bid in bids] == [[None]] * len(bids)
        old_bids += bids
    assert len(old_bids) >= 200 * SITE_COUNT and district.outcome.solve_end.failure is None


@pytest.mark.parametrize("block_count", [1, 2])
def test_equivocation_keeps_its_evidence_under_a_flood(block_count):
    district = FilteredDistrict()
    district.open_solve()
    evidence = [district.create_bid(HOSTILE_SITE, power_w) for power_w in (1, 2)]
    for bids in [evidence] if block_count == 1 else [evidence[:1], evidence[1:]]:
        district.commit([*district.create_flood(), *bids, *bids, *district.create_bids([HOSTILE_SITE])])
        assert all(len(district.list_verdicts(bid)) == 1 for bid in bids)
    assert district.list_verdicts(evidence[1]) == [Reason.EQUIVOCATION]
    assert (HOSTILE_SITE, "equivocation") in [(flag.site, flag.rule) for flag in district.outcome.flags]


def test_answers_to_abandoned_blocks_do_not_displace_a_bid():
    district = FilteredDistrict()
    district.open_solve()
    bids = district.create_bids()
    abandoned = [district.sign(replace(bids[1].payload, view=view), 1) for view in range(100, 110)]
    district.commit([*district.create_flood(), *abandoned, *bids])
    assert district.list_verdicts(bids[1]) == [None]


def test_backlog_of_three_days_is_retained_beside_its_copies():
    district = FilteredDistrict()
    district.commit([district.sign_reading(1), *district.create_flood()])
    backlog = [district.sign_reading(1, district.time_ms + minute * 60_000) for minute in range(1, 3 * 1440)]
    district.time_ms += 3 * DAY_MS
    for start in range(0, len(backlog), 480):
        district.commit([*backlog[:start], *(readings := backlog[start : start + 480])])
        rejected_indexes = {item.entry_index for item in district.outcome.rejections}
        entries = district.tip.block.entries
        assert [entry for index, entry in enumerate(entries) if index not in rejected_indexes] == readings


def test_meter_quota_holds_a_full_queue_and_then_refills_at_its_rate():
    size_bytes = len(FilteredDistrict().sign_reading(0).data) + 4 * 8
    charges = BlockCharges({}, START_MS)
    count = sum(charges.try_charge(b"m", METER_LIMITS, size_bytes) for _ in range(150_000))
    assert 100_000 <= count <= READING_BURST_BYTES // size_bytes + 1
    charges = BlockCharges(charges.build_full_times_ms(), START_MS + 100_000)
    count = sum(charges.try_charge(b"m", METER_LIMITS, size_bytes) for _ in range(1000))
    assert count == pytest.approx(100 * BYTES_PER_SECOND / size_bytes, abs=1)


@pytest.mark.parametrize("kind", ["saved reading", "overtaken reading", "used number"])
def test_resend_request_gets_one_verdict_for_a_stale_entry(kind):
    district = FilteredDistrict()
    district.commit([district.sign_reading(1), district.sign(SolveRequest(1, 5), 1)])
    overtaken, saved = (district.sign_reading(1, district.time_ms + offset_ms) for offset_ms in (1, 2))
    district.commit([saved])
    entry, verdict = {
        "saved reading": (saved, Reason.DUPLICATE),
        "overtaken reading": (overtaken, None),
        "used number": (district.sign(SolveRequest(1, 4), 1), Reason.REPLAY),
    }[kind]
    district.commit([*district.create_flood(), entry])
    assert district.list_verdicts(entry) == [] and entry.digest in district.tip.requestable_digests
    request = district.sign(ResendRequest(district.height, entry.digest), 1)
    # A faulty relay separates the request from its entry, and then repeats both.
    district.commit([*district.create_flood(), request])
    for expected in ([verdict], [], []):
        district.commit([*district.create_flood(), request, entry])
        assert (district.list_verdicts(entry), district.list_verdicts(request)) == (expected, [])


def test_request_of_a_key_in_debt_does_not_block_that_of_another():
    district = FilteredDistrict()
    district.commit([entry := district.sign_reading(1)])
    request = ResendRequest(district.height, entry.digest)
    debt = [district.sign(Dispute(1, "\U0001f600" * 900, number), HOSTILE_SITE) for number in range(300)]
    entries = [district.sign(request, HOSTILE_SITE), *debt, district.sign(request, 1), entry]
    district.commit([*district.create_flood(), *entries])
    assert (district.list_verdicts(debt[-1]), district.list_verdicts(entry)) == ([], [Reason.DUPLICATE])


def test_reading_of_an_uninstalled_meter_has_one_verdict_despite_a_flood_of_unknown_keys():
    """Its number is above the ledger's time, which a forgotten rejection would not have used up."""
    district = FilteredDistrict()
    reading = Reading(START_MS + DAY_MS, START_MS + 1000, (1200, 0, 0, 0), ZERO_DIGEST)
    district.commit([entry := district.sign_as("new meter", 0, reading)], elapsed_ms=1000)
    verdicts = district.list_verdicts(entry)
    district.commit([district.sign_as("unknown", index, reading) for index in range(200)])
    assert district.tip.block.batches == () and not district.tip.requestable_digests
    service = MeterService(1, 0, 0, replace(district.genesis.sites[1].meter, key=entry.public_key), START_MS)
    signers = [("owner", 1), *(("holder", index) for index in range(4))]
    district.commit([district.sign_as(*signer, service) for signer in signers])
    district.commit([entry])
    assert verdicts + district.list_verdicts(entry) == [None]


def test_validator_cannot_make_another_validators_rejoin_fresh_again():
    district = FilteredDistrict()
    honest = district.sign_as("vote", 0, Rejoin(0, bytes(32)))
    district.commit([honest])
    assert district.list_verdicts(honest) == [None]
    nonces = (number.to_bytes(32) for number in range(1000))
    district.commit([district.sign_as("vote", 1, Rejoin(1, nonce)) for nonce in nonces])
    assert len(district.state.membership.rejoins) == 1 + MAX_REJOIN_COUNT
    district.commit(elapsed_ms=60_000)
    district.commit([honest])
    assert district.list_verdicts(honest) == [Reason.DUPLICATE]
    assert QuotaKind.SIGNER.value + honest.public_key not in district.state.membership.quotas.full_times_ms
