"""Approved changes, feeder limits, active sets and faulty bids in any combination must not break a block.

Two replicas execute each block. One restarts from every checkpoint. The other never does, and first executes
a different block on the same parent, as a validator does that has predicted wrongly. They must agree.
Set GRIDQUORUM_FUZZ_EXAMPLES for more seeds.
"""

from collections import Counter
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum import market
from gridquorum.protocol import changes
from gridquorum.protocol.encoding import ZERO_DIGEST, decode, encode, encode_power_vector, encode_vector32
from gridquorum.protocol.entries import parse_entry, sign_entry
from gridquorum.protocol.entry_table import EntryTable
from gridquorum.protocol.genesis import Bounds, FeederCard, MeterCard, SiteCard, sign_card
from gridquorum.protocol.outcome import DocumentKind, Outcome, Request, ScheduleSummary
from gridquorum.protocol.payloads import FeederRestriction, Reading, SolveRequest
from gridquorum.protocol.payments import Tariff
from gridquorum.protocol.units import HORIZON, HOUR_MS, INTERVAL_MS, MAX_POWER_W, VECTOR_SHAPE
from tests.fuzz.strategies import count_examples
from tests.fuzz.test_extreme_entries import MAX_COUNTER, check_bills
from tests.market.district import VALIDATOR_COUNT, District, create_key
from tests.simulator.stub_signer import use_stub_signer

STEP_COUNT = 24
STEP_DURATIONS_MS = (1, 3000, 60_000, 300_000, INTERVAL_MS, INTERVAL_MS, INTERVAL_MS, 30 * HOUR_MS)
MAX_ROUND_COUNT = 30
# The extremes that a ParameterChange admits.
PARAMETER_VALUES = {
    "balance_tolerance_w": (0, 10_000, MAX_COUNTER),
    "min_round_count": (0, 3),
    "roll_delay_ms": (0, 3000, INTERVAL_MS),
    "solve_timeout_ms": (0, 60_000, MAX_COUNTER),
    "grace_ms": (0, 2000, MAX_COUNTER),
    "warm_level": (1 << 8, 1 << 16, 1 << 28),
    "infeasible_price": (1 << 8, 1 << 32, 1 << 34),
    "active_set_min_site_count": (0, 1000),
    "metering.min_meter_shift_cap_w": (0, (1 << 31) - 1),
    "metering.deviation_adder_micros_per_kwh": (0, 1 << 32),
    "metering.deposit_micros_per_kw": (0, 1 << 32),
    "billing.price_cap_micros_per_kwh": (1000, 1 << 30),
    "billing.scarcity_cap_ppm": (0, 10**6),
    "billing.period_day_count": (1, 366),
} | {
    f"metering.{name}_ppm": (0, 10**6)
    for name in (
        "meter_tolerance",
        "meter_noise",
        "feeder_loss",
        "drift_threshold",
        "shift_cap",
        "meter_shift_cap",
    )
}


class ReplicatedDistrict(District):
    def __init__(self, random):
        self._random, founder_count = random, random.choice([4, 20])
        self.limit_w = random.choice([3, 10**6, 10**6, 10**6, MAX_POWER_W // 2])
        super().__init__(
            founder_count + STEP_COUNT,
            self.limit_w,
            checkpoint_block_count=4,
            active_set_min_site_count=0,
            grace_ms=200,
        )
        feeders = tuple(map(self._create_feeder_card, range(2)))
        sites = tuple(self._create_site_card(site, feeders, site == 0) for site in range(founder_count))
        self.genesis = replace(self.genesis, sites=sites, feeders=feeders)
        self.state = self._restarted_state = market.create_state(self.genesis)
        self.time_ms = market.get_due_time_ms(self.state)
        self.demand_w *= self.limit_w / 10**6
        self.slope_w *= self.limit_w / 10**6
        self.coverage = Counter()
        # By meter name: the digest and the payload of its last reading.
        self._readings = {}

    @property
    def members(self):
        return self.state.roster.members

    def run_step(self):
        random = self._random
        self.time_ms += random.choice(STEP_DURATIONS_MS)
        self.commit_checked(self._create_readings() + self._create_notices())
        # By site: the rounds by which its bids are late, or None if it is silent.
        delays = {site: random.choice([None, 1, 3, 13]) for site in self._draw_sites()}
        lying_sites, delayed_bids = self._draw_sites(), {}
        for round_count in range(3 * MAX_ROUND_COUNT):
            if market.get_open_round(self.state) is None:
                break
            self.coverage["active round"] += self.state.solve.search.standing is not None
            for site in market.get_asked_sites(self.state):
                if (delay := delays.get(site, 0)) is not None:
                    delayed_bids.setdefault(round_count + delay, []).append(self.create_bid(site))
            entries = delayed_bids.pop(round_count, [])
            entries += [self._create_false_bid(site) for site in lying_sites if random.random() < 0.1]
            if random.random() < 0.05:
                entries += self._create_readings() + self._create_notices()
            self.term += random.random() < 0.02
            self.commit_checked(entries, 100 if round_count < MAX_ROUND_COUNT else 5000)
        self.commit_checked([])

    def commit_checked(self, entries, elapsed_ms=1):
        entries, closes_round = [parse_entry(entry.data) for entry in entries], self.state.solve is not None
        context = (self.height + 1, self.term, self.time_ms + elapsed_ms, closes_round)
        for entry in entries:
            market.is_pending(self.state, entry)
        if self._random.random() < 0.3:
            market.execute_block(
                self.state, market.BlockInput(*context, EntryTable.from_entries(entries[::2]))
            )
        outcome = self.commit(entries, elapsed_ms)
        restarted = market.execute_block(
            self._restarted_state, market.BlockInput(*context, EntryTable.from_entries(entries))
        )
        assert (restarted.outcome, restarted.snapshot) == (outcome, self.transition.snapshot)
        self._restarted_state = restarted.state
        if restarted.is_checkpoint:
            self._restarted_state = market.restore_state(
                self.genesis, b"".join(restarted.snapshot), restarted.state_root
            )
        assert decode(encode(outcome), Outcome) == outcome
        if end := outcome.solve_end:
            self.coverage[end.trigger.name] += 1
        for leaf in self.state.solve.request_document.leaves if self.state.solve else ():
            decode(leaf, Request)
        for kind, document in zip(outcome.document_kinds, self.transition.documents, strict=True):
            self.coverage[kind.name] += 1
            if kind == DocumentKind.SCHEDULE:
                self.coverage["premiums"] += bool(decode(document.leaves[0], ScheduleSummary).premiums)
                self.get_rows()
            elif kind == DocumentKind.BILLS:
                check_bills(document)

    def _draw_sites(self):
        return self._random.sample(range(len(self.members.sites)), self._random.choice([0, 0, 1, 3]))

    def _draw_bounds(self):
        return Bounds(*self._random.choices([0, 1, self.limit_w // 20, self.limit_w, MAX_POWER_W], k=2))

    def _draw_vector(self, magnitude):
        values = self._random.choices([-magnitude, 0, magnitude], k=self._random.choice([1, 2, 3]))
        return np.resize(np.array(values, np.int64), VECTOR_SHAPE)

    def _create_meter_card(self, name):
        return MeterCard(name, create_key("meter", name).public_key, (2 * self.limit_w,) * 2)

    def _create_feeder_card(self, index):
        owner = create_key("feeder", index)
        card = FeederCard(f"feeder-{index}", owner.public_key, self._create_meter_card(f"check-{index}"))
        return sign_card(card, owner)

    def _create_site_card(self, site, feeders, is_grid_connection):
        owner, bounds = create_key("owner", site), (Bounds(self.limit_w, self.limit_w),) * 2
        feeder = (
            None if is_grid_connection else self._random.choice([None, *(item.feeder for item in feeders)])
        )
        keys, meter = (owner.public_key, self.keys[site].public_key), self._create_meter_card(f"m-{site}")
        return sign_card(SiteCard(f"site-{site}", *keys, meter, feeder, is_grid_connection, bounds), owner)

    def _create_false_bid(self, site):
        """It equivocates, is out of bounds, answers a round that did not ask its site, or is forged."""
        entry = self.create_bid(site, self._draw_vector(self._random.choice([1, self.limit_w + 1])))
        data = bytearray(entry.data)
        data[40] ^= self._random.random() < 0.3
        return parse_entry(bytes(data))

    def _create_readings(self):
        entries = []
        for card in self.members.list_meters():
            if self._random.random() < 0.05:
                continue
            digest, last = self._readings.get(card.serial, (ZERO_DIGEST, None))
            rated_wh = self.limit_w * (self.time_ms - last.time_ms) // HOUR_MS if last else 0
            registers_wh = tuple(
                value + self._random.choice([0, 0, rated_wh // 10, rated_wh])
                for value in (last.registers_wh if last else (0,) * 4)
            )
            reading = Reading(self.height + 1, self.time_ms, registers_wh, digest)
            entries.append(sign_entry(reading, create_key("meter", card.serial), self.genesis.fingerprint))
            self._readings[card.serial] = (entries[-1].digest, reading)
        return entries

    def _create_notices(self):
        random, members, sequence = self._random, self.members, self.height + 1
        feeder, grid_site = random.randrange(len(members.feeders)), members.list_grid_sites()[-1]
        interval = self.get_interval() + random.choice([-1, 0, 1, HORIZON])
        bounds = tuple(self._draw_bounds() for _ in range(random.choice([0, 1, HORIZON])))
        restriction = FeederRestriction(feeder, sequence, random.randrange(2), interval, bounds)
        prices = encode_vector32(self._draw_vector(random.choice([200_000, (1 << 31) - 1])))
        limits_w = encode_power_vector(np.abs(self._draw_vector(random.choice([self.limit_w, MAX_POWER_W]))))
        proposal = changes.Proposal(self._draw_change(feeder), self.time_ms + HOUR_MS)
        signed = [
            (restriction, create_key("feeder", feeder)),
            (Tariff(grid_site, sequence, interval, prices, limits_w, is_offer=True), self.keys[grid_site]),
            (SolveRequest(1, sequence), self.keys[1]),
            *((proposal, create_key("holder", index)) for index in range(VALIDATOR_COUNT)),
        ]
        return [sign_entry(*item, self.genesis.fingerprint) for item in signed if random.random() < 0.9]

    def _draw_change(self, feeder):
        random, members = self._random, self.members
        new_site, site = min(len(members.sites), len(self.keys) - 1), random.randrange(len(members.sites))
        raised = replace(members.sites[site], bounds=(Bounds(2 * self.limit_w, 2 * self.limit_w),) * 2)
        limits = changes.FeederLimits(
            feeder,
            len(members.feeder_limits.get(feeder, ())),
            tuple(
                random.choice([None, self._draw_bounds(), Bounds(*[self.limit_w // 20] * 2)])
                for _ in range(2)
            ),
            (random.choice([None, Bounds(0, 0)]), None),
        )
        values = {
            name: random.choice(PARAMETER_VALUES[name]) for name in random.sample(sorted(PARAMETER_VALUES), 3)
        }
        return random.choice(
            [
                limits,
                limits,
                limits,
                changes.SiteJoin(self._create_site_card(new_site, members.feeders, False)),
                changes.GridReplacement(self._create_site_card(new_site, members.feeders, True)),
                changes.SiteExit(site),
                changes.FeederAddition(self._create_feeder_card(len(members.feeders))),
                changes.ConnectionIncrease(sign_card(raised, create_key("owner", site))),
                changes.ParameterChange(members.parameter_revision, values),
            ]
        )


class NestingDistrict(ReplicatedDistrict):
    """Many of its changes insert a feeder, and many of its sites have another feeder for heat."""

    def _create_site_card(self, site, feeders, is_grid_connection):
        card, heat_feeder = (
            super()._create_site_card(site, feeders, is_grid_connection),
            self._random.choice(feeders).feeder,
        )
        if is_grid_connection or heat_feeder == card.feeder:
            return card
        return sign_card(replace(card, feeder=(card.feeder, heat_feeder)), create_key("owner", site))

    def _draw_change(self, feeder):
        random, parents = self._random, self.members.feeder_parents
        if random.random() < 0.6:
            return super()._draw_change(feeder)
        siblings = [item for item, parent in enumerate(parents) if parent == parents[feeder]]
        children = tuple(item for item in siblings if item == feeder or random.random() < 0.5)
        return changes.FeederInsertion(self._create_feeder_card(len(parents)), parents[feeder], children)


def run_district(seed, district_type=ReplicatedDistrict):
    with use_stub_signer(), np.errstate(all="raise"):
        district = district_type(Random(seed))
        for _ in range(STEP_COUNT):
            district.run_step()
    return district.coverage + Counter(type(item.change).__name__ for item in district.members.changes)


@pytest.mark.parametrize("first_seed", range(0, count_examples(4), 4))
def test_replicas_agree_on_every_block_while_the_terms_change(first_seed):
    coverage = sum(map(run_district, range(first_seed, first_seed + 4)), Counter())
    assert {"SCHEDULE", "BILLS", "FeederLimits", "SiteJoin", "premiums", "active round"} <= set(coverage)


@pytest.mark.parametrize("seed", range(count_examples(1)))
def test_replicas_agree_on_every_block_while_feeders_are_inserted(seed):
    coverage = run_district(seed, NestingDistrict)
    assert {"SCHEDULE", "BILLS", "FeederInsertion"} <= set(coverage)
