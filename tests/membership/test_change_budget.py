"""A block applies a bounded number of changes, and every change with a quorum applies in its turn."""

import random
from functools import cached_property

import pytest
from msgspec.structs import replace

from gridquorum import market
from gridquorum.market.transition import changes as change_rules
from gridquorum.market.transition.changes import MAX_BLOCK_CHANGE_COUNT
from gridquorum.protocol.cases import MeterService
from gridquorum.protocol.changes import (
    ConnectionIncrease,
    FeederLimits,
    KeyReplacement,
    MeterExchange,
    ParameterChange,
    SiteExit,
    SiteJoin,
)
from gridquorum.protocol.genesis import Bounds
from gridquorum.protocol.members import Members
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payloads import Reading
from tests.market.district import LIMIT_W
from tests.membership.changing_district import create_meter_card, create_site_card, start_district
from tests.membership.test_changes import JOIN, create_replacement, get_key, run_all_changes

INCREASE = ConnectionIncrease(create_site_card(1, bounds=(Bounds(LIMIT_W + 1, LIMIT_W),) * 2))
# In either order, the second change of a pair is invalid after the first.
CONFLICTS = [
    (ParameterChange(0, {"balance_tolerance_w": 5000}), ParameterChange(0, {"grace_ms": 2500})),
    (JOIN, SiteJoin(create_site_card(4, site_id="SITE-3"))),
    tuple(FeederLimits(0, 0, (Bounds(limit_w, limit_w), None)) for limit_w in (LIMIT_W, LIMIT_W - 1)),
    tuple(KeyReplacement(get_key("owner", 2), get_key("owner", name)) for name in "ab"),
    (create_replacement(3), create_replacement(3, owner="new")),
]


def list_change_counts(district):
    """Run the blocks that are due at once, and return the number of changes in each."""
    district.run_solve()
    first_height = district.height + 1
    district.finish_due_work()
    heights = [applied.height for applied in district.members.changes]
    return [heights.count(height) for height in sorted(set(heights)) if height >= first_height]


def test_joins_carry_over_in_the_order_of_their_quorums_even_after_their_expiry():
    district = start_district()
    joins = [SiteJoin(create_site_card(index)) for index in range(3, 2 * MAX_BLOCK_CHANGE_COUNT + 8)]
    district.open_solve()
    approvals = [district.sign_approvals(join, duration_ms=100) for join in joins]
    entries = [entry for items in approvals for entry in items[:2]] + [items[2] for items in approvals[::-1]]
    assert district.commit(entries, elapsed_ms=1, closes_round=False).rejections == ()
    assert list_change_counts(district) == [MAX_BLOCK_CHANGE_COUNT, MAX_BLOCK_CHANGE_COUNT, 5]
    assert [applied.change for applied in district.members.changes] == joins[::-1]


def test_exchanges_carry_over_oldest_first_and_precede_approved_changes(monkeypatch):
    monkeypatch.setattr(change_rules, "MAX_BLOCK_EXCHANGE_COUNT", 1)
    district, numbers = start_district(), [2, 3, 1]
    district.open_solve()
    district.commit(district.sign_approvals(JOIN), closes_round=False)
    for number in numbers:
        service = MeterService(1, number, 0, create_meter_card(f"new{number}"), district.time_ms)
        entries = [district.sign_with(service, "holder", owner) for owner in range(3)]
        assert district.commit(entries, closes_round=False).rejections == ()
    assert list_change_counts(district) == [1, 1, 2]
    *exchanges, join = (applied.change for applied in district.members.changes)
    assert [exchange.meter for exchange in exchanges] == numbers and join == JOIN
    assert market.get_due_time_ms(district.state) > district.time_ms


@pytest.mark.parametrize("seed", range(4))
def test_every_change_whose_last_approval_is_accepted_applies(seed):
    district, generator = start_district(), random.Random(seed)
    changes = [INCREASE, SiteExit(1), *(change for pair in CONFLICTS for change in pair)]
    generator.shuffle(changes)
    approvals = [district.sign_approvals(change) for change in changes]
    generator.shuffle(first_approvals := [entry for items in approvals for entry in items[:2]])
    assert district.list_reasons(first_approvals) == []
    district.open_solve()
    rejections = district.commit([items[2] for items in approvals], closes_round=False).rejections
    assert {item.reason for item in rejections} == {Reason.INVALID_CHANGE}
    refused = [changes[item.entry_index] for item in rejections]
    assert all((first in refused) != (second in refused) for first, second in CONFLICTS)
    list_change_counts(district)
    expected = [change for change in changes if change not in refused]
    assert [applied.change for applied in district.members.changes] == expected


def read_attributes(members):
    names = [name for name, value in vars(Members).items() if isinstance(value, cached_property)]
    cached = {name: getattr(members, name) for name in names}
    epochs = members.epochs.handover_heights, [item.cards for item in members.epochs.committees]
    return vars(members) | cached | {"document": members.document.leaves, "epochs": epochs}


def test_extended_members_equal_those_from_the_genesis_and_leave_their_parent_unchanged():
    final = run_all_changes().members
    claim = MeterExchange(2, replace(create_meter_card("claim"), key=get_key("bid", "a")), 1, 1)
    others = [*(pair[0] for pair in CONFLICTS[2:4]), replace(CONFLICTS[2][1], revision=1), INCREASE, claim]
    others += [KeyReplacement(get_key("bid", 1), get_key("bid", "a")), CONFLICTS[0][0]]
    changes = (*final.changes, *(replace(final.changes[-1], change=change) for change in others))
    history = [Members(final.genesis)]
    for applied in changes:
        read_attributes(history[-1])
        history.append(history[-1].extend_changes([applied]))
    for count, members in enumerate(history):
        assert read_attributes(members) == read_attributes(Members(final.genesis, changes[:count]))


def test_backlogs_of_several_retired_meters_apply_together_as_one_by_one():
    states = []
    for is_together in (True, False):
        district, names = start_district(), {2: 2, 3: "check", 1: 1}
        reading_ms = district.time_ms
        for number in names:
            service = MeterService(1, number, 0, create_meter_card(f"new{number}"), district.time_ms + 1000)
            district.commit([district.sign_with(service, "holder", owner) for owner in range(3)])
        entries = []
        for number, name in names.items():
            drawn_wh, digest = district.meters[name]
            reading = Reading(district.get_interval() + 1, reading_ms, (drawn_wh + number, 0, 0, 0), digest)
            entries.append(district.sign_with(reading, "meter", name))
        for block_entries in [entries] if is_together else [[entry] for entry in entries]:
            assert district.list_reasons(block_entries) == []
        assert district.list_reasons(entries) == [Reason.DUPLICATE] * len(entries)
        states.append(district.state.settlement.days)
    assert states[0].pages == states[1].pages
    assert (states[0].reported_until_ms == reading_ms).sum() == len(names)
