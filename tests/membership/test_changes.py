import asyncio
from functools import cache

import pytest
from msgspec.structs import replace

from gridquorum import market
from gridquorum.audit.copy_reader import CopyReader
from gridquorum.audit.ledger import audit_ledger
from gridquorum.audit.ledger_copy import LedgerCopy
from gridquorum.client import ReadError, Verifier
from gridquorum.market.membership.proposals import MAX_OPEN_APPROVALS_PER_OWNER
from gridquorum.protocol.cases import MeterService, Ruling, Verdict
from gridquorum.protocol.changes import KeyReplacement, SeatReplacement, SiteExit, SiteJoin
from gridquorum.protocol.encoding import ZERO_DIGEST, encode
from gridquorum.protocol.genesis import Bounds, ValidatorCard, sign_card
from gridquorum.protocol.merkle import derive_salt
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payloads import BoundsChange, Reading
from gridquorum.protocol.units import HORIZON, INTERVAL_MS
from tests.audit.ledgers import write_copy
from tests.audit.statements import read_site_statement
from tests.market.district import create_key
from tests.membership.changing_district import (
    DRAWN_WH,
    FOUNDER_COUNT,
    create_meter_card,
    create_site_card,
    start_district,
)

NEW_SITE = FOUNDER_COUNT
JOIN = SiteJoin(create_site_card(NEW_SITE))


def get_key(role, name):
    return create_key(role, name).public_key


def create_replacement(seat, owner=None, **fields):
    owner_key, name = create_key("holder", seat if owner is None else owner), f"successor-{seat}"
    card = ValidatorCard(name, owner_key.public_key, get_key("vote", name), get_key("tls", name), name, 1)
    return SeatReplacement(seat, get_key("vote", seat), sign_card(replace(card, **fields), owner_key))


def join_site(district):
    assert district.list_reasons(district.sign_approvals(JOIN)) == []
    district.sites.append(NEW_SITE)
    district.install_meter(NEW_SITE)


@cache
def run_all_changes():
    """Site 3 joins, and later gets a new bidding key and meter. Site 1 leaves, and then removes its meter."""
    district = start_district()
    join_site(district)
    district.run_intervals(3)
    district.commit(district.sign_approvals(KeyReplacement(get_key("bid", 3), get_key("bid", "new"))))
    district.keys[NEW_SITE] = create_key("bid", "new")
    # The check meter keeps number 3, so the new site's meter has number 4.
    service = MeterService(1, FOUNDER_COUNT + 1, 0, create_meter_card("new"), district.time_ms)
    district.commit([district.sign_with(service, "owner", 3), district.sign_with(service, "feeder", 0)])
    del district.meters[NEW_SITE]
    district.install_meter("new")
    district.run_intervals(2)
    district.commit(district.sign_approvals(SiteExit(1)))
    district.sites.remove(1)
    district.run_solve()
    district.run_intervals(2)
    del district.meters[1]
    district.run_intervals(HORIZON + 2)
    return district


def test_change_waits_for_a_quorum_and_for_the_end_of_the_solve():
    district = start_district()
    first, second, third = district.sign_approvals(JOIN, duration_ms=4 * INTERVAL_MS)
    stranger = district.sign_with(first.payload, "owner", 1)
    assert district.list_reasons([first, second, second, stranger]) == [Reason.DUPLICATE, Reason.WRONG_KEY]
    district.open_solve()
    district.commit([third, *district.create_bids()])
    district.run_solve()
    assert (len(district.get_rows()), district.outcome.roster) == (FOUNDER_COUNT, None)
    assert district.commit().roster.height == district.height
    assert district.members.sites[NEW_SITE] == JOIN.card
    assert district.list_reasons([first, second, third]) == [Reason.DUPLICATE] * 3
    assert district.list_reasons(district.sign_approvals(JOIN)) == [Reason.INVALID_CHANGE] * 3
    assert district.state.membership.proposals == {}


@pytest.mark.parametrize(
    "change",
    [
        SiteJoin(create_site_card(3, site_id="SITE-1")),
        SiteJoin(create_site_card(3, feeder="unknown")),
        SiteJoin(create_site_card(3, is_grid_connection=True)),
        SiteJoin(create_site_card(3, bidding_key=get_key("vote", 0))),
        SiteJoin(create_site_card(3, bidding_key=get_key("owner", 3))),
        SiteJoin(replace(JOIN.card, site_id="altered")),
        create_replacement(4),
        create_replacement(1, owner=2),
        create_replacement(1, name="V2"),
        create_replacement(1, host="h"),
        create_replacement(1, signing_key=get_key("vote", 1)),
        replace(create_replacement(1), revoked_key=get_key("vote", 2)),
        replace(create_replacement(1), card=replace(create_replacement(1).card, port=2)),
        SiteExit(0),
        SiteExit(FOUNDER_COUNT),
        KeyReplacement(get_key("bid", 1), None),
        KeyReplacement(get_key("bid", 1), get_key("bid", 2)),
        KeyReplacement(get_key("bid", 1), bytes(32)),
        KeyReplacement(get_key("meter", 1), get_key("meter", "new")),
    ],
)
def test_invalid_change_is_rejected(change):
    district = start_district()
    assert district.list_reasons(district.sign_approvals(change)) == [Reason.INVALID_CHANGE] * 3
    assert district.members.changes == ()


def test_only_the_first_of_two_conflicting_changes_applies():
    district, rival = start_district(), SiteJoin(create_site_card(4, site_id="site-3"))
    approvals = district.sign_approvals(JOIN) + district.sign_approvals(rival)
    assert district.list_reasons(approvals) == [Reason.INVALID_CHANGE]
    assert [applied.change for applied in district.members.changes] == [JOIN]


def test_two_seats_approved_in_one_block_end_one_epoch_each():
    district, first, second = start_district(), create_replacement(1), create_replacement(3, owner="new")
    assert district.commit(district.sign_approvals(first) + district.sign_approvals(second)).handover == first
    assert [district.commit().handover, district.commit().handover] == [second, None]
    committee = district.state.roster.committee
    assert (committee.epoch, committee.cards[1], committee.cards[3]) == (2, first.card, second.card)
    assert not district.state.roster.is_member(get_key("holder", 3))


def test_deposit_of_a_site_that_has_left_waits_for_its_case():
    district = start_district()
    district.commit([district.sign(Reading(1, district.time_ms, (0, 0, 0, 0), ZERO_DIGEST), 1)])
    district.commit(district.sign_approvals(SiteExit(1)))
    district.sites.remove(1)
    district.run_solve()
    district.run_intervals(HORIZON + 2)
    bill = district.bills[-1][1]
    assert bill.interval == district.members.final_intervals[1]
    assert (bill.account.required_collateral_micros, bill.account.payable_micros) == (2000 * 1_000_000, 0)
    del district.meters[1]
    district.finish_day()
    assert district.bills[-1][1].account.required_collateral_micros == 2000 * 1_000_000
    district.commit([district.sign_with(Ruling(1, 1, Verdict.DISMISSED), "holder", i) for i in range(3)])
    district.finish_day()
    bill = district.bills[-1][1]
    assert bill.account.required_collateral_micros == 0
    assert bill.account.blocked_micros == bill.deposit_micros  # until its last period is cleared
    assert bill.salt != derive_salt(encode((b"", bill.interval)))


def test_approvals_are_limited_and_expire():
    district = start_district()
    durations_ms = range(1000, 1001 + MAX_OPEN_APPROVALS_PER_OWNER)
    entries = [district.sign_approvals(JOIN, [0], duration_ms)[0] for duration_ms in durations_ms]
    assert district.list_reasons(entries) == [Reason.RATE_LIMITED]
    district.commit(elapsed_ms=2000)
    assert district.state.membership.proposals == {}
    assert district.list_reasons([district.sign_with(entries[0].payload, "holder", 1)]) == [
        Reason.OUT_OF_BOUNDS
    ]


def test_revoked_bidding_key_loses_its_rights_and_its_declarations():
    district, zero = start_district(), (Bounds(0, 0),) * 2
    stolen = district.sign(BoundsChange(1, 1 << 59, zero), 1)
    district.commit([stolen])
    district.commit(district.sign_approvals(KeyReplacement(get_key("bid", 1), get_key("bid", "new"))))
    assert district.state.membership.declarations[1].bounds == district.genesis.sites[1].bounds
    assert not district.state.roster.is_member(get_key("bid", 1))
    renewed = district.sign_with(BoundsChange(1, 1, zero), "bid", "new")
    later = district.sign(BoundsChange(1, (1 << 59) + 1, zero), 1)
    assert district.list_reasons([stolen, later, renewed]) == [Reason.DUPLICATE, Reason.WRONG_KEY]
    assert district.state.membership.declarations[1].bounds == zero


def test_approval_of_a_revoked_owner_key_stops_counting():
    district = start_district()
    first, second, third, fourth = district.sign_approvals(JOIN, range(4))
    district.commit([first])
    revocation = KeyReplacement(get_key("holder", 0), get_key("holder", "new"))
    district.commit(district.sign_approvals(revocation, (1, 2, 3)))
    district.commit([second, third])
    assert len(district.members.sites) == FOUNDER_COUNT
    district.commit([fourth])
    assert len(district.members.sites) == FOUNDER_COUNT + 1


def test_restored_snapshot_continues_with_the_same_roots():
    district, restored = start_district(), start_district()
    for item in (district, restored):
        join_site(item)
    state = restored.state
    restored.state = market.restore_state(restored.genesis, market.encode_state(state), state.root)
    for item in (district, restored):
        item.run_intervals(2)
    assert restored.state.root == district.state.root
    assert restored.rows_w[NEW_SITE].any()


def test_bills_sum_to_zero_and_a_leavers_collateral_waits_for_its_last_final_run():
    district = run_all_changes()
    for summary, bills in zip(district.summaries, district.bills, strict=True):
        assert sum(bill.total_micros for bill in bills) + summary.balancing_payment_micros == 0
    assert district.bills[-1][NEW_SITE].metered_wh == (DRAWN_WH, 0)
    assert district.bills[-1][NEW_SITE].deposit_micros == 2000 * 1_000_000
    assert not district.rows_w[1].any()
    bills = {bills[1].interval: bills[1] for bills in district.bills}
    final_interval = district.members.final_intervals[1]
    assert bills[final_interval + 1].account.required_collateral_micros == 2000 * 1_000_000
    assert bills[final_interval + 1].lines == ()
    assert district.state.credit.cases.open_cases == {}


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    return write_copy(tmp_path_factory.mktemp("ledger") / "data", run_all_changes().seal_ledger())


def test_audit_replays_the_changes(directory):
    district = run_all_changes()
    result = audit_ledger(district.genesis, [LedgerCopy(directory, district.genesis.fingerprint)], [], 1)
    assert result.findings.faults == []
    assert (result.tip.state_root, result.tip.outcome.roster.change_count) == (district.state.root, 4)


@pytest.mark.parametrize(("site", "key"), [(NEW_SITE, ("bid", "new")), (1, ("owner", 1))])
def test_statement_of_a_site_that_joined_or_left(directory, site, key):
    district, period = run_all_changes(), range(1 << 40)
    reader = CopyReader(Verifier(district.genesis), create_key(*key), {0: directory})
    _, statement = read_site_statement(reader, site, period)
    assert statement.differing_row_count == 0
    assert statement.total_micros == sum(
        bills[site].total_micros for bills in district.bills if site < len(bills)
    )


def test_reader_refuses_a_roster_with_a_change_left_out(directory):
    class OmittingReader(CopyReader):
        async def _request(self, validator, query, height):
            result = await super()._request(validator, query, height)
            return replace(result, roster_leaves=result.roster_leaves[:-1])

    reader = OmittingReader(Verifier(run_all_changes().genesis), create_key("auditor", 0), {0: directory})
    with pytest.raises(ReadError, match="do not match the header's root"):
        asyncio.run(reader.read_members())
