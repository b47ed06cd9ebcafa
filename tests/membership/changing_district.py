"""A metered district on one feeder whose members change, and the ledger that it leaves."""

from types import SimpleNamespace

import numpy as np
from msgspec.structs import replace

from gridquorum import market
from gridquorum.market.settlement.open_days import REPORTED_INTERVAL_COUNT
from gridquorum.protocol.bills import Bill, BillsSummary
from gridquorum.protocol.blocks import Batch
from gridquorum.protocol.changes import Proposal
from gridquorum.protocol.encoding import ZERO_DIGEST, decode
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.genesis import Bounds, FeederCard, MeterCard, SiteCard, sign_card
from gridquorum.protocol.outcome import DocumentKind
from gridquorum.protocol.payloads import Reading
from gridquorum.protocol.units import INTERVAL_MS
from tests.audit.ledgers import seal_blocks
from tests.market.district import LIMIT_W, VALIDATOR_COUNT, District, create_key

FOUNDER_COUNT = 3
QUORUM = range(3)
# Every site but the grid connection draws this much electricity in each interval.
DRAWN_WH = 10_000


def create_meter_card(name):
    return MeterCard(f"m{name}", create_key("meter", name).public_key, (2 * LIMIT_W, 2 * LIMIT_W))


def create_site_card(index, **fields):
    owner, bounds = create_key("owner", index), (Bounds(LIMIT_W, LIMIT_W),) * 2
    keys = (owner.public_key, create_key("bid", index).public_key)
    card = SiteCard(f"site-{index}", *keys, create_meter_card(index), "feeder", False, bounds)
    return sign_card(replace(card, **fields), owner)


class ChangingDistrict(District):
    """It has the costs and keys of two sites more than its founders."""

    def __init__(self):
        super().__init__(FOUNDER_COUNT + 2, checkpoint_block_count=1)
        owner = create_key("feeder", 0)
        self.genesis = replace(
            self.genesis,
            validators=tuple(
                sign_card(card, create_key("holder", i)) for i, card in enumerate(self.genesis.validators)
            ),
            sites=(
                create_site_card(0, feeder=None, is_grid_connection=True),
                *map(create_site_card, range(1, FOUNDER_COUNT)),
            ),
            feeders=(sign_card(FeederCard("feeder", owner.public_key, create_meter_card("check")), owner),),
        )
        self.state = market.create_state(self.genesis)
        self.sites = list(range(FOUNDER_COUNT))
        # By the name of each meter that sends readings: its register, and the digest of its last entry.
        self.meters = dict.fromkeys((*self.sites, "check"), (0, ZERO_DIGEST))
        # By meter: how far its sequence numbers are ahead of the intervals.
        self.sequence_offsets = {}
        # By name: the energy per interval, if it is not the usual.
        self.step_by_meter, self.supplying_meters = {}, [0]
        self.contents, self.bills, self.summaries = [], [], []

    @property
    def members(self):
        return self.state.roster.members

    def execute_block(self, block):
        """Charge the quotas, so that `contents` replay to the same roots unless an entry is discarded."""
        return market.execute_block(market.filter_entries(self.state, block).state, block)

    def commit(self, entries=(), **options):
        closes_round = market.get_open_round(self.state) is not None
        outcome = super().commit(entries, **options)
        batches = (Batch(0, self.height, tuple(entry.data for entry in entries)),) if entries else ()
        self.contents.append((self.time_ms, closes_round, batches))
        for kind, document in zip(outcome.document_kinds, self.transition.documents, strict=True):
            if kind == DocumentKind.BILLS:
                self.summaries.append(decode(document.leaves[0], BillsSummary))
                self.bills.append([decode(leaf, Bill) for leaf in document.leaves[1:]])
        return outcome

    def sign_with(self, payload, role, name):
        return sign_entry(payload, create_key(role, name), self.genesis.fingerprint)

    def sign_approvals(self, change, owners=QUORUM, duration_ms=INTERVAL_MS):
        proposal = Proposal(change, self.time_ms + duration_ms)
        return [self.sign_with(proposal, "holder", owner) for owner in owners]

    def list_reasons(self, entries):
        return [rejection.reason for rejection in self.commit(entries).rejections]

    def install_meter(self, name):
        entry = self.sign_with(Reading(0, self.time_ms, (0, 0, 0, 0), ZERO_DIGEST), "meter", name)
        assert self.list_reasons([entry]) == []
        self.meters[name] = (0, entry.digest)

    def run_intervals(self, count):
        """Send each boundary's readings, and run the roll solve after it."""
        for _ in range(count):
            end_ms = (self.get_interval() + 1) * INTERVAL_MS
            self.commit(self._sign_readings(end_ms), elapsed_ms=end_ms - self.time_ms)
            assert self.run_solve().failure is None
            self.rows_w = self.get_schedule_w()
            assert np.abs(self.rows_w.sum(0) - self.state.schedule.plan.shift_w).max() <= 10_000
            self.commit()

    def finish_due_work(self):
        """Run the solves, the provisional runs and the final runs that are due."""
        while self.state.solve or market.get_due_time_ms(self.state) <= self.time_ms:
            self.run_solve() if self.state.solve else self.commit()

    def finish_day(self):
        """Run until a bill follows the final run of the last settled interval's day."""
        days = self.state.settlement.days
        end_interval = next(day.end_interval for day in days.days if day.end_interval >= days.next_interval)
        intervals = range(self.get_interval() + 1, end_interval + REPORTED_INTERVAL_COUNT + 1)
        readings = [entry for interval in intervals for entry in self._sign_readings(interval * INTERVAL_MS)]
        self.commit(readings, elapsed_ms=intervals[-1] * INTERVAL_MS - self.time_ms)
        self.finish_due_work()
        self.run_intervals(1)

    @property
    def signers(self):
        validators = [SimpleNamespace(signing=create_key("vote", i)) for i in range(VALIDATOR_COUNT)]
        return SimpleNamespace(genesis=self.genesis, keys=SimpleNamespace(validators=validators))

    def seal_ledger(self):
        return seal_blocks(self.signers, self.contents)

    def _sign_readings(self, time_ms):
        entries = []
        for name, (drawn_wh, digest) in self.meters.items():
            usual_wh = DRAWN_WH * (len(self.meters) - 2 if name in (0, "check") else 1)
            drawn_wh += self.step_by_meter.get(name, usual_wh)
            # The grid connection supplies what the check meter measures.
            registers_wh = (0, drawn_wh, 0, 0) if name in self.supplying_meters else (drawn_wh, 0, 0, 0)
            sequence = time_ms // INTERVAL_MS + self.sequence_offsets.get(name, 0)
            reading = Reading(sequence, time_ms, registers_wh, digest)
            entries.append(self.sign_with(reading, "meter", name))
            self.meters[name] = (drawn_wh, entries[-1].digest)
        return entries


def start_district():
    district = ChangingDistrict()
    district.run_solve()
    district.run_intervals(3)
    return district
