"""Members that stay at the limits of what the market admits, for hours, must not break a block.

`test_market.py` sends arbitrary payloads, most of which are rejected. These are meant to be accepted, so that
they reach the sums of later solves and bills. Set GRIDQUORUM_FUZZ_EXAMPLES for more seeds.
"""

from collections import Counter
from random import Random

import numpy as np
import pytest
from msgspec import structs

from gridquorum import market
from gridquorum.market.metering.register_steps import MAX_RATING_W, MAX_STEP_WH
from gridquorum.protocol.bills import Bill, BillsSummary
from gridquorum.protocol.cases import MeterService, Ruling, Verdict
from gridquorum.protocol.encoding import (
    VECTOR32_SIZE,
    ZERO_DIGEST,
    decode,
    decode_power_vector,
    encode,
    encode_power_vector,
)
from gridquorum.protocol.entries import parse_entry, sign_entry
from gridquorum.protocol.genesis import Bounds, FeederCard, MeterCard
from gridquorum.protocol.outcome import DocumentKind, Outcome, ScheduleSummary
from gridquorum.protocol.payloads import BoundsChange, Fallback, Reading, SolveRequest
from gridquorum.protocol.payments import MAX_PAYMENT_MICROS, Payment, PaymentBatch, Tariff
from gridquorum.protocol.registers import REGISTER_MODULUS
from gridquorum.protocol.units import HOUR_MS, INTERVAL_MS, MAX_POWER_W, VECTOR_SHAPE
from tests.fuzz.strategies import count_examples
from tests.market.district import VALIDATOR_COUNT, District, create_key
from tests.simulator.stub_signer import use_stub_signer

SITE_COUNT = 6
# The sites' meters, then the feeder's.
METER_COUNT = SITE_COUNT + 1
MAX_INT32, MAX_COUNTER = (1 << 31) - 1, (1 << 60) - 1
LIMITS_W = (3, 10**6, 10**8, MAX_POWER_W)
STEP_COUNT = 40
STEP_DURATIONS_MS = (1, 3000, 60_000, INTERVAL_MS, INTERVAL_MS, INTERVAL_MS, 30 * HOUR_MS)
MAX_ROUND_COUNT = 40


class ExtremeDistrict(District):
    def __init__(self, random):
        self.limit_w = random.choice(LIMITS_W)
        tolerance_w = random.choice([10_000, MAX_INT32])
        super().__init__(SITE_COUNT, self.limit_w, balance_tolerance_w=tolerance_w, checkpoint_block_count=16)
        check_meter = MeterCard("check", create_key("meter", SITE_COUNT).public_key, (2 * self.limit_w,) * 2)
        grid, *members = self.genesis.sites
        self.genesis = structs.replace(
            self.genesis,
            sites=(grid, *(structs.replace(card, feeder="feeder") for card in members)),
            feeders=(FeederCard("feeder", create_key("owner", SITE_COUNT).public_key, check_meter),),
        )
        self.state = market.create_state(self.genesis)
        self.time_ms = market.get_due_time_ms(self.state)
        self.demand_w *= self.limit_w / 10**6
        self.slope_w *= self.limit_w / 10**6
        # Accepted entries and documents, by type.
        self.coverage = Counter()
        self._random = random
        self._readings, self._service_counts, self._cases = {}, Counter(), [1]

    def run_step(self):
        random = self._random
        self.time_ms += random.choice(STEP_DURATIONS_MS)
        entries = [self._create_reading(meter) for meter in range(METER_COUNT) if random.random() < 0.9]
        create_entries = (self._declare, self._declare, self._service_meter, self._rule, self._record_payment)
        self.commit_checked(entries + random.choice(create_entries)())
        vectors_w = {site: self._draw_vector(self.limit_w) for site in self.sites if random.random() < 0.2}
        silent_sites, sign = (
            random.sample(self.sites, random.choice([0, 0, 0, 1, SITE_COUNT])),
            random.choice([1, -1]),
        )
        # Rounds that take long make the solve end by its timeout.
        for round_count in range(MAX_ROUND_COUNT + 20):
            if market.get_open_round(self.state) is None:
                break
            bids = [
                self.create_bid(site, sign**round_count * vectors_w[site] if site in vectors_w else None)
                for site in self.sites
                if site not in silent_sites
                and (site in vectors_w or site in market.get_asked_sites(self.state))
            ]
            self.commit_checked(bids, 200 if round_count < MAX_ROUND_COUNT else 10_000)
        self.commit_checked([])

    def commit_checked(self, entries, elapsed_ms=0):
        outcome = self.commit([parse_entry(entry.data) for entry in entries], elapsed_ms + 1)
        assert decode(encode(outcome), Outcome) == outcome
        self._cases += [flag.case for flag in outcome.flags if flag.case]
        rejected_indexes = {rejection.entry_index for rejection in outcome.rejections}
        self.coverage.update(
            type(entry.payload).__name__
            for index, entry in enumerate(entries)
            if index not in rejected_indexes
        )
        for kind, document in zip(outcome.document_kinds, self.transition.documents, strict=True):
            self.coverage[kind.name] += 1
            if kind == DocumentKind.SCHEDULE:
                self._check_schedule(decode(document.leaves[0], ScheduleSummary))
            elif kind == DocumentKind.BILLS:
                check_bills(document)
        if self.transition.is_checkpoint:
            snapshot = market.encode_state(self.state)
            self.state = market.restore_state(self.genesis, snapshot, self.transition.state_root)
            assert market.encode_state(self.state) == snapshot

    def _check_schedule(self, summary):
        schedule_w = self.get_schedule_w()
        imbalance_w = schedule_w.sum(axis=0) - decode_power_vector(summary.shift_w)
        assert np.abs(imbalance_w).max() <= self.genesis.parameters.balance_tolerance_w
        assert np.abs(schedule_w).max() <= self.limit_w

    def _draw_vector(self, magnitude):
        values = self._random.choices([-magnitude, 0, magnitude], k=self._random.choice([1, 2, 3]))
        return np.resize(np.array(values, np.int64), VECTOR_SHAPE)

    def _sign(self, payload, role, indexes):
        return [sign_entry(payload, create_key(role, index), self.genesis.fingerprint) for index in indexes]

    def _create_reading(self, meter):
        """Each register stands still, or runs at the founding rating, or at the most that is no rollback."""
        previous = self._readings.get(meter)
        reading, digest = (
            (previous.payload, previous.digest) if previous else (Reading(0, 0, (1,) * 4, b""), ZERO_DIGEST)
        )
        max_step_wh = MAX_STEP_WH
        rated_wh = min(2 * self.limit_w * (self.time_ms - reading.time_ms) // HOUR_MS, max_step_wh)
        steps_wh = self._random.choices(
            [0, rated_wh, max_step_wh], [50, 50, self._service_counts[meter]], k=4
        )
        registers_wh = tuple(
            (value + step) % REGISTER_MODULUS
            for value, step in zip(reading.registers_wh, steps_wh, strict=True)
        )
        (self._readings[meter],) = self._sign(
            Reading(self.height + 1, self.time_ms, registers_wh, digest), "meter", [meter]
        )
        return self._readings[meter]

    def _declare(self):
        random, site, interval = self._random, self._random.choice([0, *self.sites]), self.get_interval()
        bounds = Bounds(*random.choices([0, 1, self.limit_w], k=2))
        vector = encode_power_vector(self._draw_vector(random.choice([self.limit_w, MAX_INT32])))
        interval = random.choice([0, interval, interval, interval + 1, MAX_COUNTER])
        payloads = [
            BoundsChange(site, self.height + 1, (bounds, bounds)),
            Fallback(site, self.height + 1, interval, vector),
            SolveRequest(site, self.height + 1),
            Tariff(
                site,
                self.height + 1,
                interval,
                vector[:VECTOR32_SIZE],
                encode_power_vector(self._draw_vector(random.choice([self.limit_w, MAX_POWER_W]))),
                is_offer=True,
            ),
        ]
        return [self.sign(random.choice(payloads), site)]

    def _service_meter(self):
        meter = self._random.randrange(METER_COUNT)
        rating_w = self._random.choice([2 * self.limit_w, MAX_RATING_W, MAX_COUNTER])
        card = MeterCard(f"new {meter}", create_key("meter", meter).public_key, (rating_w, rating_w))
        time_ms = self._random.choice([0, self.time_ms, self.time_ms, self.time_ms])
        service = MeterService(self.height + 1, meter, self._service_counts[meter], card, time_ms)
        self._service_counts[meter] += rating_w < MAX_COUNTER
        return self._sign(service, "holder", range(VALIDATOR_COUNT - 1))

    def _rule(self):
        random = self._random
        site, penalty_micros = random.choice([None, *self.sites]), random.choice([0, 10**9, MAX_COUNTER])
        ruling = Ruling(self.height + 1, self._cases[-1], random.choice(list(Verdict)), site, penalty_micros)
        return self._sign(ruling, "holder", range(VALIDATOR_COUNT - 1))

    def _record_payment(self):
        random = self._random
        payment = Payment(random.choice(self.sites), random.choice([-1, 1]) * MAX_PAYMENT_MICROS)
        number = self.coverage["PaymentBatch"] // 2 + 1
        batch = PaymentBatch(self.height + 1, number, (payment,) * random.choice([1, 200]), self.time_ms)
        return self._sign(batch, "holder", range(2))


def check_bills(document):
    summary = decode(document.leaves[0], BillsSummary)
    payments_micros = [decode(leaf, Bill).total_micros for leaf in document.leaves[1:]]
    payments_micros += [summary.escrow_payment_micros, summary.balancing_payment_micros]
    assert sum(payments_micros) + sum(summary.feeder_payments_micros) == 0


def run_district(seed):
    with use_stub_signer(), np.errstate(all="raise"):
        district = ExtremeDistrict(Random(seed))
        for _ in range(STEP_COUNT):
            district.run_step()
    return district.coverage


@pytest.mark.parametrize("first_seed", range(0, count_examples(8), 8))
def test_extreme_entries_give_balanced_schedules_and_bills(first_seed):
    coverage = sum(map(run_district, range(first_seed, first_seed + 8)), Counter())
    assert {"SCHEDULE", "BILLS", "Bid", "Reading", "MeterService", "PaymentBatch"} <= set(coverage)
