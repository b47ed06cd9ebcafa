"""What a relay publishes fits in the pools, and one key cannot fill blocks or disks through it."""

from itertools import count
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from gridquorum.local_io.reading_queue import MAX_QUEUED_READING_COUNT
from gridquorum.protocol.cases import Dispute
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.payloads import Bid, Reading, ResendRequest, SolveRequest, VoteEvidence
from gridquorum.protocol.units import DAY_MS
from gridquorum.protocol.votes import Committee, Statement, VoteKind
from gridquorum.validator.batches import fair_queue, key_quotas
from gridquorum.validator.batches.pool import BatchPool, PooledBatch
from gridquorum.validator.batches.reading_order import REFUSAL_EXPIRY_MS
from gridquorum.validator.batches.relay import Relay
from gridquorum.validator.limits import TICK_MS, Limits
from gridquorum.validator.signatures.cache import SignatureCache
from gridquorum.validator.timer import Timer
from tests.market.district import District, create_key
from tests.validator.support import create_block

LARGE_STATEMENT = "\U0001f600" * 990
METER_KEY = create_key("meter", 1)


class RelayDriver:
    """A relay and a peer's pool of its batches."""

    def __init__(self, site_count=400, validator_count=31):
        self.district, limits = District(4), Limits(site_count, validator_count)
        self.fingerprint = self.district.genesis.fingerprint
        self.limits = limits
        self.relay = Relay(0, SignatureCache(self.fingerprint, 1), limits)
        self.pool = BatchPool(Committee(self.fingerprint, 0, (None,) * validator_count, 4096), limits)
        self.now_ms, self.batches, self.numbers = 0, [], count(1)

    def submit(self, payload, key):
        return self.forward(sign_entry(payload, key, self.fingerprint), key)

    def sign_reading(self, sequence):
        reading = Reading((1 << 50) + 2 * sequence, self.district.time_ms, (1 << 40,) * 4, bytes(32))
        return sign_entry(reading, METER_KEY, self.fingerprint)

    def forward(self, entry, key):
        state = self.district.state
        return self.relay.submit(entry, key.public_key, state, self.now_ms, self.now_ms / TICK_MS)

    def advance(self, duration_ms):
        self.now_ms += duration_ms
        timer = Timer(SimpleNamespace(get_monotonic_ms=lambda: self.now_ms, get_time_ms=lambda: 0))
        if relayed := self.relay.take_batch(None, timer, self.now_ms / TICK_MS):
            self.batches.append(batch := relayed.batch)
            self.pool.add(PooledBatch(batch, 0, self.limits.compute_charged_size(batch), True, {}, 0))

    def finalize_block(self, **options):
        """Return the block's entries."""
        assert [pooled.batch for pooled in self.pool.batches.values()] == self.batches
        block, self.batches = create_block(tuple(self.batches), self.now_ms, **options), []
        self.pool.record_block(block.batches)
        self.relay.record_block(block, ())
        return block.entries


@pytest.mark.parametrize("district_size", [(100, 4), (400, 31)])
@pytest.mark.parametrize(("is_bid", "entry_count"), [(False, 20), (True, 20), (True, 1)])
def test_pools_evict_no_batch_of_an_honest_relay(district_size, is_bid, entry_count):
    driver = RelayDriver(*district_size)
    for number in range(150 // (1 + entry_count // 10)):
        for _ in range(entry_count):
            payload = Bid(0, 9, number, bytes(768)) if is_bid else Dispute(number, LARGE_STATEMENT)
            assert driver.submit(payload, SigningKey.generate())
        driver.advance(TICK_MS)
    assert driver.submit(reading := Reading(1, 0, (0, 0, 0, 0), bytes(32)), SigningKey.generate())
    driver.finalize_block()
    driver.advance(1000)
    assert reading in [entry.payload for entry in driver.finalize_block()]


@pytest.mark.parametrize(("is_rejected", "max_daily_bytes"), [(True, 4e6), (False, 25e6)])
def test_key_adds_a_bounded_size_to_the_ledger(is_rejected, max_daily_bytes):
    driver, key, sizes = RelayDriver(), SigningKey.generate(), []
    for _ in range(200):
        for _ in range(8):
            driver.submit(Dispute(next(driver.numbers), LARGE_STATEMENT), key)
        driver.advance(10_000)
        sizes.append(sum(len(entry.data) for entry in driver.finalize_block(is_rejected=is_rejected)))
    assert sum(sizes[:100]) < 2 << 20
    assert 0 < sum(sizes[100:]) * DAY_MS / (driver.now_ms / 2) < max_daily_bytes


def test_meter_is_not_refused_with_a_backlog_of_two_days_and_then_a_reading_each_second():
    driver, key = RelayDriver(), SigningKey.generate()
    for sequence in range(2880 + 3000):
        assert driver.submit(Reading(sequence, 1 << 40, (1 << 40,) * 4, bytes(32)), key)
        driver.advance(40 if sequence < 2880 else 1000)
        driver.finalize_block()


def test_meter_is_not_refused_while_its_full_queue_drains():
    driver, quotas, readings = RelayDriver(), key_quotas.KeyQuotas(), key_quotas.EntryClass.READING
    entry = driver.sign_reading(0)
    for _ in range(MAX_QUEUED_READING_COUNT):
        assert quotas.has_credit(entry.public_key, entry, readings, False, 0)
        quotas.charge_entry(entry.public_key, entry, readings, False)


@pytest.fixture
def small_quota_driver(monkeypatch):
    for name in ("BURST_BYTES", "READING_BURST_BYTES"):
        monkeypatch.setattr(key_quotas, name, 2000, raising=False)
    return RelayDriver()


@pytest.mark.parametrize("sender", [METER_KEY, create_key("bid", 1)], ids=["meter", "agent"])
def test_no_reading_overtakes_one_that_the_quota_has_refused(small_quota_driver, sender):
    driver, saved = small_quota_driver, []
    entries = list(map(driver.sign_reading, range(48)))
    while len(saved) < len(entries):
        for entry in entries[len(saved) :]:
            driver.forward(entry, sender)
            driver.now_ms += 100
        driver.advance(3000)
        saved += driver.finalize_block()
        assert saved == entries[: len(saved)] and driver.now_ms < 200_000


@pytest.mark.parametrize("is_saved_elsewhere", [False, True])
def test_refused_reading_that_is_not_resent_blocks_no_later_one_for_ever(
    small_quota_driver, is_saved_elsewhere
):
    driver = small_quota_driver
    entries = map(driver.sign_reading, count())
    refused = next(entry for entry in entries if not driver.forward(entry, METER_KEY))
    driver.advance(5000)
    assert not driver.forward(following := next(entries), METER_KEY)
    if is_saved_elsewhere:
        driver.district.commit([refused])
    else:
        driver.advance(REFUSAL_EXPIRY_MS)
    assert driver.forward(following, METER_KEY)


@pytest.mark.parametrize("sender", [METER_KEY, create_key("bid", 1)], ids=["meter", "agent"])
def test_replayed_readings_use_up_no_quota_of_valid_entries(small_quota_driver, sender):
    driver = small_quota_driver
    driver.district.commit([driver.sign_reading(1000)])
    assert not all(driver.forward(driver.sign_reading(sequence), sender) for sequence in range(40))
    driver.advance(TICK_MS)
    driver.finalize_block(is_rejected=True)
    assert driver.submit(SolveRequest(1, 1), create_key("bid", 1))
    assert driver.forward(driver.sign_reading(1001), sender)


def test_flooding_keys_get_few_bids_into_a_block_and_an_honest_site_all():
    driver, counts = RelayDriver(), []
    flooding_keys = [create_key("bid", 1), *(SigningKey.generate() for _ in range(39))]
    for round_number in range(1, 21):
        assert driver.submit(Bid(0, 1, round_number, bytes(768)), create_key("bid", 0))
        for key in flooding_keys:
            while driver.submit(Bid(1, 1, next(driver.numbers), bytes(768)), key):
                pass
        driver.advance(TICK_MS)
        counts.append(len(driver.finalize_block(closes_round=True, is_rejected=True)))
    assert sum(counts) < 10 * len(flooding_keys) and max(counts[-10:]) <= 3


def test_forwarding_a_pending_bid_again_and_again_does_not_use_up_its_signers_quota():
    driver, key = RelayDriver(), SigningKey.generate()
    driver.district.open_solve()
    bid = driver.district.create_bids()[0]
    for _ in range(50):
        driver.forward(bid, key)
        driver.advance(TICK_MS)
    assert driver.finalize_block() == (bid,)
    assert driver.submit(Bid(0, 1, 2, bytes(768)), create_key("bid", 0))


def test_late_site_gets_one_bid_of_each_open_round_through_while_no_round_closes():
    driver, site, bids = RelayDriver(), 1, []
    district = driver.district
    district.open_solve()
    for _ in range(3 * key_quotas.BID_BURST):
        entries = district.create_bids()
        bids.append(entries.pop(site))
        district.commit(entries)
    key = create_key("bid", site)
    assert all(driver.forward(bid, key) for bid in bids)
    last = bids[-1].payload
    assert not driver.submit(Bid(site, last.solve, last.round, bytes(768)), key)
    assert not driver.submit(Bid(site, last.solve, last.round + 2, bytes(768)), key)


def create_evidence(district):
    committee, key = district.state.roster.committee, create_key("vote", 0)
    statements = (Statement(VoteKind.NOTARIZE, 0, 1, bytes([value]) * 32) for value in (1, 2))
    return VoteEvidence(*(committee.sign_vote(statement, 0, key) for statement in statements))


@pytest.mark.parametrize("create_payload", [lambda _: ResendRequest(0, bytes(32)), create_evidence])
def test_entries_of_generated_keys_share_their_senders_quota(create_payload):
    driver = RelayDriver()
    payload = create_payload(driver.district)
    entries = [sign_entry(payload, SigningKey.generate(), driver.fingerprint) for _ in range(200)]
    assert sum(driver.forward(entry, METER_KEY) for entry in entries) == fair_queue.ENTRY_BURST_PER_KEY


def test_replayed_resend_requests_use_up_no_quota_of_their_signer(small_quota_driver):
    driver, key = small_quota_driver, create_key("bid", 0)
    for height in range(100):
        driver.forward(sign_entry(ResendRequest(height, bytes(32)), key, driver.fingerprint), METER_KEY)
    assert driver.submit(SolveRequest(0, 1), key)


def test_full_queue_takes_only_a_few_entries_of_each_key(monkeypatch):
    monkeypatch.setattr(fair_queue, "MAX_SHARED_BYTES", 10 * fair_queue.MIN_ENTRY_COST_BYTES)
    driver = RelayDriver()

    def count_accepted(site):
        return sum(
            driver.submit(SolveRequest(site, next(driver.numbers)), create_key("bid", site))
            for _ in range(20)
        )

    assert [count_accepted(0), count_accepted(1)] == [10, fair_queue.RESERVED_ENTRIES_PER_KEY]
    driver.advance(TICK_MS)
    driver.finalize_block()
    assert count_accepted(2) == 10


def test_keys_without_a_quota_leave_the_tables_when_the_roster_changes():
    driver, member_key = RelayDriver(), create_key("bid", 0)
    for key in (member_key, SigningKey.generate()):
        assert driver.submit(SolveRequest(0, 1), key)
    driver.advance(TICK_MS)
    driver.finalize_block()
    driver.district.state = replace(driver.district.state, roster=District(4).state.roster)
    assert driver.submit(SolveRequest(0, 2), member_key)
    queue, buckets = driver.relay._others, driver.relay._quotas._sizes[key_quotas.EntryClass.OTHER]
    for table in (queue._budgets, queue._finish_tags, queue._item_counts, buckets):
        assert list(table) == [member_key.public_key]
