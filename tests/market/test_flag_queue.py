"""However many flags a block raises, a header has a bounded number, and a reader finds every case."""

import random

import pytest
from msgspec.structs import replace

from gridquorum import market
from gridquorum.market.core.block import MAX_EVIDENCE_COUNT, MAX_LISTED_REJECTION_COUNT, Findings
from gridquorum.market.credit import cases as case_rules
from gridquorum.market.credit.cases import Cases
from gridquorum.market.credit.flag_queue import (
    CLOSED_CASES_PER_FLAG,
    MAX_HEADER_FLAG_COUNT,
    MAX_ROUND_FLAG_COUNT,
    FlagQueue,
    publish_flags,
)
from gridquorum.market.settlement.penalties import MAX_FEE_COUNT, compute_fee_micros
from gridquorum.protocol.cases import Approval
from gridquorum.protocol.encoding import encode
from gridquorum.protocol.genesis import Bounds
from gridquorum.protocol.outcome import Flag, Reason, Rejection
from gridquorum.protocol.payloads import BoundsChange
from gridquorum.validator.limits import _MIN_BYTES_PER_WEIGHT, Limits
from tests.market.district import LIMIT_W, District

SITE_COUNT = 3000


def sign_excessive_bounds(district, site, count):
    bounds = (Bounds(LIMIT_W + 1, 0), Bounds(0, 0))
    sequences = range(district.height * 1000, district.height * 1000 + count)
    return [district.sign(BoundsChange(site, sequence, bounds), site) for sequence in sequences]


def change_cases(cases, generator, height):
    def sample(items):
        return generator.sample(list(items), generator.choice([0, 0, len(items) // 20, len(items)]))

    cases = case_rules.close_cases(cases, set(sample(cases.open_cases)))
    amended = [
        replace(case, flag=replace(case.flag, heights=(0, height)))
        for case in sample(cases.open_cases.values())
    ]
    flags = [Flag(site, "meter_silent") for site in sample(range(SITE_COUNT))]
    return case_rules.open_cases(case_rules.put_cases(cases, amended), flags)


@pytest.mark.parametrize("seed", range(5))
def test_reader_of_bounded_headers_finds_exactly_the_open_cases(seed):
    generator, queue, cases, read_flags, height = random.Random(seed), FlagQueue(), Cases({}, {}), {}, 0
    while (height := height + 1) < 12 or not queue.is_empty:
        before, is_round = cases, generator.random() < 0.3
        cases = change_cases(cases, generator, height) if height < 12 else cases
        queue, flags, closed_cases = publish_flags(queue, (), before, cases, height, is_round)
        max_count = MAX_ROUND_FLAG_COUNT if is_round else MAX_HEADER_FLAG_COUNT
        assert len(flags) <= max_count and len(closed_cases) <= CLOSED_CASES_PER_FLAG * max_count
        read_flags |= {flag.case: flag for flag in flags}
        for case in closed_cases:
            del read_flags[case]
        assert queue.count_published_cases(cases) == len(read_flags)
    assert cases.case_count > SITE_COUNT // 2 and queue == FlagQueue()
    assert read_flags == {number: case.flag for number, case in cases.open_cases.items()}


@pytest.mark.parametrize("site_count", [4000, 40_000])
def test_flags_and_rejections_of_a_full_block_take_32_bytes_per_site_at_most(site_count):
    limits, findings, generator = Limits(site_count, 31), Findings(), random.Random(0)
    numbers = tuple((name, 1 << 60) for name in ("register", "base_wh", "refused_wh", "next_wh"))
    flags = [
        Flag(site, "meter_rollback", None, 9999, numbers, (1 << 40, 1 << 40)) for site in range(site_count)
    ]
    before = case_rules.add_cases(Cases({}, {}), flags)
    after = case_rules.add_cases(replace(before, open_cases={}), flags)
    _, *published = publish_flags(FlagQueue(), (), before, after, 1, is_round=False)
    reasons = list(Reason)
    findings.rejections = [
        Rejection(index, index % site_count, generator.choice(reasons), 1 << 60)
        for index in range(limits.max_block_bytes // _MIN_BYTES_PER_WEIGHT)
    ]
    size = len(encode((published, findings.pack_rejections(flags, 1))))
    assert size <= (192 << 10) + 32 * site_count


def test_ruling_closes_its_case_in_its_own_header():
    cases = case_rules.add_cases(Cases({}, {}), [Flag(site, "meter_silent") for site in range(SITE_COUNT)])
    cases = case_rules.amend_case(cases, SITE_COUNT, rulings={bytes(32): Approval(0, bytes(32))})
    published = publish_flags(FlagQueue(), (), cases, replace(cases, open_cases={}), 1, is_round=False)
    assert SITE_COUNT in published.closed_cases and published.queue.closed_cases


def test_repeated_flags_wait_as_one_with_the_heights_of_their_evidence():
    queue, cases = FlagQueue(), Cases({}, {})
    flags = [Flag(site, "non_convex") for site in range(SITE_COUNT)]
    for height in range(1, 5):
        queue = publish_flags(queue, flags, cases, cases, height, is_round=True).queue
    assert len(queue.flags) <= SITE_COUNT
    assert Flag(SITE_COUNT - 1, "non_convex", heights=(1, 4)) in queue.flags


def test_flags_of_many_declarations_follow_in_blocks_that_are_due_at_once():
    district = District(300)
    district.run_solve()
    district.commit()
    entries = [entry for site in district.sites for entry in sign_excessive_bounds(district, site, 5)]
    outcomes = [district.commit(entries)]
    assert len(outcomes[0].rejections) == len(entries)
    assert len(outcomes[0].listed_rejections) <= MAX_EVIDENCE_COUNT + MAX_LISTED_REJECTION_COUNT
    assert len(district.state.settlement.penalties.due_micros) == len(district.sites)
    while market.get_due_time_ms(district.state) <= district.time_ms:
        outcomes.append(district.commit())
    assert max(len(outcome.flags) for outcome in outcomes) == MAX_HEADER_FLAG_COUNT
    assert {flag.site for outcome in outcomes for flag in outcome.flags} == set(district.sites)


@pytest.mark.parametrize(
    ("earlier_count", "bid_count", "later_count"), [(0, 0, 50), (2, 3, 2), (5, 1, 0), (0, 3, 5)]
)
def test_bids_and_declarations_share_one_limit_of_fees_per_solve(earlier_count, bid_count, later_count):
    district, site = District(min_round_count=10), 1
    fee_micros = compute_fee_micros(district.state.roster.topology, site)
    for _ in range(2):
        district.open_solve()
        due_micros = district.state.settlement.penalties.due_micros.get(site, 0)
        district.commit(sign_excessive_bounds(district, site, earlier_count), closes_round=False)
        for _ in range(bid_count):
            bids = [*district.create_bids([site]), district.create_bid(site, 2 * LIMIT_W)]
            assert [item.reason for item in district.commit(bids).rejections] == [Reason.OUT_OF_BOUNDS]
        for _ in range(2):
            district.commit(sign_excessive_bounds(district, site, later_count), closes_round=False)
        assert district.state.settlement.penalties.due_micros[site] - due_micros == MAX_FEE_COUNT * fee_micros
        district.run_solve()
        district.commit()
