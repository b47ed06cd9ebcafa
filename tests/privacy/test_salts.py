"""A member sees its neighbours' leaf digests, and must not be able to confirm a guess with them."""

from msgspec.structs import replace

from gridquorum import market
from gridquorum.protocol.encoding import decode
from gridquorum.protocol.genesis import Bounds
from gridquorum.protocol.outcome import Request
from gridquorum.protocol.payloads import BoundsChange
from tests.audit.statements import open_reader, read_site_statement, shorten_days, skip_intervals
from tests.market.district import LIMIT_W
from tests.market.metered_district import MeteredDistrict, create_scenario
from tests.membership.changing_district import ChangingDistrict


def list_bills(is_first_reading_lost):
    district = MeteredDistrict(create_scenario([100, 200]))
    district.publish()
    district.run(1, lost_meters=[0] if is_first_reading_lost else [])
    district.run(3)
    return district.bills[-2:]


def test_bills_salt_depends_on_a_private_reading_and_is_never_reused():
    bills, other_bills = list_bills(False), list_bills(True)
    assert len({bill.salt for interval in bills for bill in interval}) == 6
    assert bills[-1][0].metered_wh == other_bills[-1][0].metered_wh
    assert bills[-1][0].salt != other_bills[-1][0].salt
    assert bills[-1][1].salt != other_bills[-1][1].salt


def test_final_bills_salts_depend_on_a_private_entry_and_are_never_reused(monkeypatch, tmp_path):
    shorten_days(monkeypatch, 2)
    salts = []
    for sequence in (1, 2):
        district = ChangingDistrict()
        district.run_solve()
        change = BoundsChange(1, sequence, (Bounds(LIMIT_W, LIMIT_W),) * 2)
        skip_intervals(district, 14, [district.sign_with(change, "bid", 1)])
        records, _ = read_site_statement(open_reader(tmp_path / str(sequence), district.seal_ledger(), 2), 2)
        assert len(records.days) == 2
        salts += [item.bill.salt for item in (*records.days, *records.intervals)]
    assert len(set(salts)) == len(salts) and {len(salt) for salt in salts} == {16}


def test_equal_requests_differ_by_the_sites_private_declaration():
    requests = []
    for sequence in (1, 2):
        district = ChangingDistrict()
        district.run_solve()
        change = BoundsChange(1, sequence, (Bounds(LIMIT_W, LIMIT_W),) * 2)
        assert district.list_reasons([district.sign_with(change, "bid", 1)]) == []
        district.open_solve()
        requests.append(decode(market.get_request(district.state, 1).leaf, Request))
    first, second = requests
    assert first != second and len(first.salt) == 16
    assert replace(first, salt=second.salt) == second
