"""A district in one process with a simulated clock, whose bills the checker judges like a real one's."""

from copy import deepcopy
from types import SimpleNamespace

from msgspec.msgpack import decode

from gridquorum.protocol.encoding import encode
from gridquorum.protocol.outcome import DocumentKind
from gridquorum.simulation.events import SiteAttack, SiteSilent
from gridquorum.simulation.in_process import InProcessDistrict
from tests.promises.checker import corrections, relaxations, schedules, wire
from tests.promises.checker.bills import decode_document
from tests.promises.checker.final_days import decode_day
from tests.promises.checker.ledger import Block, Ledger
from tests.promises.checker.signed_entries import SignedEntries
from tests.promises.checker.verdict import Verdict, check_accounts


class UncertifiedLedger(Ledger):
    def _add_read(self, district, read, verdict):
        header = wire.Header([[0, 0, read.height, 0, b"", read.time_ms], *[b""] * 5, read.outcome])
        self.blocks[read.height] = Block(header, [], read.entries, [])
        if leaves := read.leaves_by_kind.get(DocumentKind.SCHEDULE):
            self.schedules[header.schedule[2]] = list(leaves)


class RecordedDistrict(InProcessDistrict):
    """The readings of the meter keys in `delayed_keys` are queued, and those of `lost_keys` are dropped."""

    def __init__(self, scenario, parameters=None, reading_period_ms=60_000):
        self.delayed_keys, self.lost_keys = set(), set()
        self._reads, self.documents, self._delayed_entries = [], [], []
        # Each day's height, its leaf and its bills' leaves, and the last of these so far.
        self._day_leaves, self._part_leaves = [], []
        super().__init__(scenario, parameters, reading_period_ms, self._record_block)

    def judge_accounts(self, plant_defect=lambda ledger, documents: None, change_days=lambda days: None):
        district, verdict = wire.District(decode(encode(self.district.genesis))), Verdict()
        ledger, documents = UncertifiedLedger(district, self._reads, verdict), deepcopy(self.documents)
        plant_defect(ledger, documents)
        days = [decode_day(*item, documents) for item in self._day_leaves]
        change_days(days)
        attacks = [event for event in self._scenario.events if isinstance(event, SiteAttack)]
        liars = {self._site_indexes[site] for attack in attacks for site in attack.sites}
        timeline = SimpleNamespace(faults=attacks, find_liars=lambda _: (liars, set()))
        check_accounts(district, ledger, SignedEntries(district, ledger), documents, days, timeline, verdict)
        return verdict

    def judge_schedules(self, plant_defect=lambda ledger: None, max_height=None):
        """No site may lie, and the silent ones are excused in every solve."""
        district, verdict = wire.District(decode(encode(self.district.genesis))), Verdict()
        ledger = UncertifiedLedger(district, self._reads[:max_height], verdict)
        plant_defect(ledger)
        silences = [event for event in self._scenario.events if isinstance(event, SiteSilent)]
        silent_sites = {self._site_indexes[site] for silence in silences for site in silence.sites}
        timeline = SimpleNamespace(
            find_liars=lambda _: (set(), set()),
            find_excused_sites=lambda *_: silent_sites,
            first_seen_ms={},
            end_ms=0,
            get_healthy_since_ms=min,
            list_faults=lambda *_: [],
        )
        signed = SignedEntries(district, ledger)
        schedules.check_schedules(district, ledger, signed, self.documents, timeline, verdict)
        relaxations.check_price_caps(district, ledger, signed, timeline, verdict)
        corrections.check_corrections(district, ledger, signed, timeline, verdict)
        return verdict

    def _commit(self, entries):
        entries = [
            entry for entry in self._delayed_entries + entries if entry.public_key not in self.lost_keys
        ]
        self._delayed_entries = [entry for entry in entries if entry.public_key in self.delayed_keys]
        super()._commit([entry for entry in entries if entry.public_key not in self.delayed_keys])

    def _record_block(self, block, transition):
        outcome, leaves = transition.outcome, (document.leaves for document in transition.documents)
        leaves_by_kind = dict(zip(outcome.document_kinds, leaves, strict=True))
        self._reads.append(
            SimpleNamespace(
                is_final=True,
                accepted_digest=b"",
                height=block.height,
                time_ms=block.time_ms,
                outcome=encode(outcome),
                entries=[entry.data for entry in block.entries],
                leaves_by_kind=leaves_by_kind,
            )
        )
        if bill_leaves := leaves_by_kind.get(DocumentKind.BILLS):
            self.documents.append(decode_document(outcome.bills.interval, block.height, bill_leaves))
        self._part_leaves += leaves_by_kind.get(DocumentKind.FINAL_BILLS, ())
        if day_leaves := leaves_by_kind.get(DocumentKind.FINAL_DAY):
            self._day_leaves.append((block.height, *day_leaves, self._part_leaves))
            self._part_leaves = []
