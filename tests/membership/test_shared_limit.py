"""A shared limit follows its members' connections, and survives a snapshot."""

from gridquorum.market.state import State, decode_snapshot, encode_state
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.changes import Proposal, SiteExit, SiteJoin
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.final_bills import Quality
from gridquorum.protocol.payloads import ProposalApproval
from gridquorum.protocol.units import DAY_MS, ELECTRICITY
from gridquorum.simulation.in_process import InProcessDistrict
from gridquorum.simulation.scenario import load_scenario
from tests.district.test_shared_limit import write_hub
from tests.market.final_days import finalize_days
from tests.membership.changing_district import create_site_card

WORKS, DEPOT, LIMIT, NEW_SITE = range(4)


def approve_change(district, sequence, change):
    approval = ProposalApproval(sequence, Proposal(change, district.time_ms + DAY_MS))
    for keys in district.district.keys.validators[:3]:
        district.submit(sign_entry(approval, keys.owner, district.district.genesis.fingerprint))


def test_members_join_and_leave(tmp_path):
    district = InProcessDistrict(load_scenario(write_hub(tmp_path)))
    district.run_until(1)
    card = create_site_card(NEW_SITE, feeder=None)
    approve_change(district, 1, SiteJoin(card))
    approve_change(district, 2, SiteExit(DEPOT))
    district.run_until(2)
    genesis = district.district.genesis
    district.state = decode_snapshot(genesis, encode_state(district.state), State)
    district.run_until(18)

    old_bounds, new_bounds = (
        item.bounds[ELECTRICITY]
        for item in (genesis.sites[LIMIT], district.state.membership.declarations[LIMIT])
    )
    assert new_bounds.max_supply_w >= old_bounds.max_supply_w + card.bounds[ELECTRICITY].max_draw_w
    assert [end.failure for end in district.solve_ends] == [None] * len(district.solve_ends)
    rows_kw = district.state.schedule.plan.power_w[:, ELECTRICITY, -1] / 1000
    assert rows_kw.round().tolist() == [300, 0, -300, 0]
    _, bills = district.bills[0]
    assert sum(bill.metered_wh[ELECTRICITY] for bill in bills) == 0 != bills[LIMIT].metered_wh[ELECTRICITY]


def test_joiner_pays_nothing_before_its_first_reading(tmp_path):
    """A load step gives the limit a price in the second interval."""
    district = InProcessDistrict(load_scenario(write_hub(tmp_path)))
    district.run_until(1)
    approve_change(district, 1, SiteJoin(create_site_card(NEW_SITE, feeder=None)))
    district.run_until(33)
    final = finalize_days(district.state)
    assert final.sum_lines(WORKS, LineKind.TRADE) > 0
    assert final.list_qualities(NEW_SITE)[1] == Quality.ESTIMATED
    assert final.sum_lines(NEW_SITE, LineKind.UNMETERED) == 0
