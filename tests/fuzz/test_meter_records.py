"""No mix of meters' records and readings makes a block raise, or a site's statement differ from its bills."""

import random
from itertools import compress

import pytest
from msgspec.structs import astuple

from gridquorum.market import BlockInput, filter_entries
from gridquorum.protocol.cases import MeteredService, MeterService
from gridquorum.protocol.changes import MeteredJoin, SiteExit, SiteJoin
from gridquorum.protocol.encoding import MAX_COUNTER, ZERO_DIGEST
from gridquorum.protocol.entry_table import EntryTable
from gridquorum.protocol.genesis import MeterCard
from gridquorum.protocol.payloads import NO_OFFSETS, create_reading
from gridquorum.protocol.units import HOUR_MS, INTERVAL_MS, MINUTE_MS
from tests.audit.statements import finish_due_work, open_reader, read_site_statement, shorten_days
from tests.fuzz.strategies import count_examples
from tests.market.district import create_key
from tests.membership.changing_district import QUORUM, ChangingDistrict, create_meter_card, create_site_card

EXTREME_WH = (0, 1, 1 << 31, (1 << 32) - 1, 1 << 32, MAX_COUNTER)
JOINER = 3


class MeterFuzzer(ChangingDistrict):
    def __init__(self, seed):
        super().__init__()
        self._random, self._queue, self._sequence = random.Random(seed), [], 0
        # By the name of every meter that there has been or will be: the digest of its last reading.
        self._digests = dict.fromkeys((*self.meters, JOINER), ZERO_DIGEST)
        self._names = {site: site for site in (1, 2, JOINER)}
        self.run_solve()

    def run_step(self):
        elapsed_ms = self._random.choice(
            [1, MINUTE_MS, 7 * MINUTE_MS, INTERVAL_MS - self.time_ms % INTERVAL_MS]
        )
        time_ms = self.time_ms + elapsed_ms * self._random.choice([1, 1, 1, 4])
        self._queue += [
            self._create_reading(name, time_ms) for name in self._digests if self._random.random() < 0.9
        ]
        is_due = [self._random.random() < 0.8 for _ in self._queue]
        entries = [entry for entry, due in zip(self._queue, is_due, strict=True) if due]
        self._queue = [entry for entry, due in zip(self._queue, is_due, strict=True) if not due]
        if self._random.random() < 0.25:
            entries += self._random.choice([self._create_service] * 3 + [self._create_change])()
        self.commit(self._filter_entries(entries, time_ms), elapsed_ms=time_ms - self.time_ms)
        self.sites = [
            site for site in range(len(self.members.sites)) if site not in self.members.final_intervals
        ]
        finish_due_work(self)

    def _filter_entries(self, entries, time_ms):
        block = BlockInput(self.height + 1, 0, time_ms, False, EntryTable.from_entries(entries))
        return list(compress(entries, filter_entries(self.state, block).is_retained))

    def _draw_registers(self, time_ms, fault_share):
        true_wh = 5_000_000 + 40_000 * (time_ms - self.genesis.first_interval * INTERVAL_MS) // HOUR_MS
        registers_wh = [true_wh, 7, 0, 0]
        if self._random.random() < fault_share:
            registers_wh[self._random.randrange(4)] = self._random.choice(
                [*EXTREME_WH, true_wh - 900, true_wh + 900]
            )
        return tuple(registers_wh)

    def _draw_time_ms(self):
        time_ms = self.time_ms - self._random.choice([0, 0, 1, MINUTE_MS, HOUR_MS, 5 * HOUR_MS])
        return time_ms - self._random.choice([0, time_ms % INTERVAL_MS])

    def _create_reading(self, name, time_ms):
        offsets_wh, self._sequence = NO_OFFSETS, self._sequence + 1
        if self._random.random() < 0.05:
            offsets_wh = tuple(self._random.choices([0, 0, 900, -900, MAX_COUNTER, -MAX_COUNTER], k=4))
        registers_wh = self._draw_registers(time_ms, 0.05)
        reading = create_reading(self._sequence, time_ms, registers_wh, self._digests[name], offsets_wh)
        entry = self.sign_with(reading, "meter", name)
        self._digests[name] = entry.digest
        return entry

    def _create_service(self):
        site, time_ms = self._random.choice(list(self._names)), self._draw_time_ms()
        # The check meter has the number 3.
        number, name = site + (site == JOINER), self._random.choice([self._names[site], f"new{self.height}"])
        self._names[site] = name
        self._digests.setdefault(name, ZERO_DIGEST)
        facts = [self._random.choice([1, 1000])] * 4, [self._random.choice([0, HOUR_MS])] * 4
        card = MeterCard.create(
            f"m{name}", create_key("meter", name).public_key, create_meter_card(0).rating_w, *facts
        )
        service = MeterService(self.height, number, self.members.service_counts.get(number, 0), card, time_ms)
        if self._random.random() < 0.6:
            registers_wh = (self._random.choice([None, self._draw_registers(time_ms, 0.2)]) for _ in range(2))
            service = MeteredService(*astuple(service), *registers_wh)
        return [self.sign_with(service, "holder", owner) for owner in QUORUM]

    def _create_change(self):
        card, time_ms = create_site_card(JOINER), self._draw_time_ms()
        joins = SiteJoin(card), MeteredJoin(card, time_ms, self._draw_registers(time_ms, 0.2))
        return self.sign_approvals(
            self._random.choice([*joins, *joins, SiteExit(2)]), duration_ms=2 * HOUR_MS
        )


@pytest.mark.parametrize("seed", sorted({7, 13, 48, *range(count_examples(1))}))
def test_statements_match_after_any_records_and_readings(seed, tmp_path, monkeypatch):
    shorten_days(monkeypatch, 4)
    district = MeterFuzzer(seed)
    for _ in range(50):
        district.run_step()
    # Beyond the deadline of the days that wait for a meter.
    for elapsed_ms in (32 * INTERVAL_MS, 5 * INTERVAL_MS, 3 * MINUTE_MS):
        district.commit(elapsed_ms=elapsed_ms)
        finish_due_work(district)
    assert district.state.settlement.days.first_open_interval > district.genesis.first_interval
    ledger = district.seal_ledger()
    for site in range(1, len(district.bills[-1])):
        _, statement = read_site_statement(open_reader(tmp_path / "copy", ledger, site), site)
        assert (statement.inconsistencies, statement.differing_row_count) == ([], 0)
