"""Final bills from their run's output, through a validator's answer, to the client's verification."""

from functools import cache

import numpy as np
import pytest
from msgspec.structs import astuple, replace

from gridquorum.client import answers
from gridquorum.market import Roster
from gridquorum.market.core.block import Findings
from gridquorum.market.metering.billed_meters import load_meters
from gridquorum.market.metering.installations import select_rows
from gridquorum.market.settlement import open_days
from gridquorum.market.settlement.final_bills_log import FinalBillsLog
from gridquorum.market.transition.bill_documents import publish_final_step
from gridquorum.protocol.blocks import Context, Header
from gridquorum.protocol.client_messages import Query, Read, ReadFailure
from gridquorum.protocol.encoding import ZERO_DIGEST, encode, encode_vector64
from gridquorum.protocol.errors import VerificationError
from gridquorum.protocol.members import Members
from gridquorum.protocol.outcome import Outcome
from gridquorum.protocol.proofs import Proof
from gridquorum.validator.reads import answer_read
from tests.client.fake_ledger import SITE_COUNT, create_genesis, create_key, fill_vector
from tests.final_run.districts import District, record_intervals, start_ledger

GENESIS = create_genesis(range(1, 5))
MEMBERS = Members(GENESIS)


class FinalRunStore:
    """A store with one block for each step of two days' runs. Each day's bills take two parts."""

    def __init__(self):
        district = District(1, site_count=SITE_COUNT - 1, feeder_count=1, day_count=2)
        ledger, log = start_ledger(district), FinalBillsLog()
        ledger.add_readings(district.sign_all_readings())
        record_intervals(ledger, district)
        self.headers, self.documents, self.bills, self.height, days = {}, {}, [], 0, ledger.days
        # By height at which a run has started.
        self.opening_days = {}
        while open_days.is_run_due(days, 1 << 59, 7):
            self.height, findings = self.height + 1, Findings()
            self.opening_days |= {} if days.run else {self.height: days}
            days, output = open_days.advance_days(days, district.network, 2)
            log = publish_final_step(log, output, b"secret", self.height, findings)
            self.bills += output.bills
            self._add_block(log.reference, list(findings.documents.values()))

    def read_header(self, height):
        return self.headers.get(height)

    def read_proof(self, height):
        return Proof((self.headers[height],), None)

    def read_documents(self, height):
        return self.documents.get(height)

    def prove_leaves(self, height, document, indexes):
        return None

    def answer(self, query, key, height=None):
        return answer_read(Read(1, query, height), key.public_key, self, Roster(GENESIS))

    def read_bill(self, site, height=None):
        key = create_key("owner", site)
        result = self.answer(Query.OWN_FINAL_BILL, key, height)
        return answers.verify_own_final_bill(result.proof.header, result, key.public_key, MEMBERS)

    def _add_block(self, reference, documents):
        outcome = Outcome(encode_vector64(fill_vector(0)), None, None, None, (), (), final_day=reference)
        context, roots = (
            Context(0, self.height, 0, 0, ZERO_DIGEST, 0, False),
            [item.root for item in documents],
        )
        self.headers[self.height] = Header(context, *[ZERO_DIGEST] * 3, False, tuple(roots), encode(outcome))
        self.documents[self.height] = [item.leaves for item in documents]


get_store = cache(FinalRunStore)


def test_each_site_reads_its_bill_of_each_final_day():
    store, salts = get_store(), set()
    for site in range(SITE_COUNT):
        last_day, last_bill = store.read_bill(site)
        first_day, first_bill = store.read_bill(site, last_day.previous_height)
        expected_bills = [bill for bill in store.bills if bill.site == site]
        assert [replace(bill, salt=b"") for bill in (first_bill, last_bill)] == expected_bills
        assert [first_day.cutoff_height, last_day.cutoff_height] == list(store.opening_days)
        assert (len(last_day.parts), first_day.previous_height) == (2, 0)
        salts |= {first_bill.salt, last_bill.salt}
    assert len(salts) == 2 * SITE_COUNT


def test_day_is_not_final_before_its_last_part():
    store = get_store()
    day, _ = store.read_bill(0, store.read_bill(0)[0].previous_height)
    assert store.read_bill(0, day.parts[0].height) is None
    assert store.headers[day.parts[1].height].outcome.document_heights == (
        range(day.parts[0].height, day.parts[1].height + 1),
    )


def test_bill_shows_the_installation_and_the_anchors_at_the_start_of_its_day():
    day, bill = get_store().read_bill(1)
    days = get_store().opening_days[day.cutoff_height]
    expected = (
        select_rows(item, np.array([1])) for item in (days.installations, days.history.meters.anchors)
    )
    installations, anchors = load_meters(bill.meters)
    for loaded, stored in zip((replace(installations, sites=np.array([1])), anchors), expected, strict=True):
        for column, expected_column in zip(astuple(loaded), astuple(stored), strict=True):
            np.testing.assert_array_equal(column, expected_column, strict=True)


@pytest.mark.parametrize("key", [create_key("meter", 0), create_key("auditor")])
def test_other_keys_read_only_the_summary(key):
    store = get_store()
    assert isinstance(store.answer(Query.OWN_FINAL_BILL, key), ReadFailure)
    result = store.answer(Query.FINAL_DAY, key)
    assert len(result.own_leaves) == 1
    assert answers.verify_final_day(result.proof.header, result) == store.read_bill(0)[0]


def test_client_rejects_any_leaf_but_its_own():
    store, key = get_store(), create_key("owner", 0)
    result = store.answer(Query.OWN_FINAL_BILL, key)
    day, bill = result.own_leaves
    earlier = store.answer(Query.OWN_FINAL_BILL, key, store.read_bill(0)[0].previous_height).own_leaves
    others = [store.answer(Query.OWN_FINAL_BILL, create_key("owner", site)).own_leaves for site in (1, 2)]
    for leaves in (
        (),
        (day,),
        earlier,
        (day, earlier[1]),
        (day, replace(bill, leaf=bill.leaf + b"\0")),
        *others,
    ):
        with pytest.raises(VerificationError):
            answers.verify_own_final_bill(
                result.proof.header, replace(result, own_leaves=leaves), key.public_key, MEMBERS
            )


def test_validator_without_a_part_reports_that():
    store = FinalRunStore()
    del store.documents[store.read_bill(0)[0].parts[0].height]
    assert "does not hold the data" in store.answer(Query.OWN_FINAL_BILL, create_key("owner", 0)).cause
    assert store.read_bill(2)[1].site == 2
