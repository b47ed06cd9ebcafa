from decimal import Decimal

import pytest

from gridquorum.protocol.cases import MeterService
from gridquorum.protocol.payloads import Reading, SolveRequest
from gridquorum.protocol.units import INTERVAL_MS
from tests.audit.statements import (
    check_periods,
    check_statement,
    open_reader,
    read_site_statement,
    shorten_days,
    skip_intervals,
)
from tests.market.district import create_key
from tests.membership.changing_district import DRAWN_WH, create_meter_card, start_district

SITE = 1


def service_meter(district, name, gap_ms, is_during_solve):
    """The old meter's last reading is 5 minutes into an interval, and the next one `gap_ms` later."""
    time_ms = district.get_interval() * INTERVAL_MS + 300_000
    drawn_wh, digest = district.meters.pop(SITE)
    last = Reading(district.get_interval() + 1, time_ms, (drawn_wh + 3_000, 0, 0, 0), digest)
    outcome = district.commit(
        [district.sign_with(last, "meter", SITE)], elapsed_ms=time_ms - district.time_ms
    )
    assert outcome.rejections == ()
    if is_during_solve:
        district.commit([district.sign_with(SolveRequest(SITE, 1), "bid", SITE)], elapsed_ms=gap_ms)
        assert district.state.solve is not None
    service = MeterService(1, SITE, 0, create_meter_card(name), time_ms)
    entries = [district.sign_with(service, "owner", SITE), district.sign_with(service, "feeder", 0)]
    # A rebased meter keeps its key, and with it the numbers that it has used.
    sequence, district.sequence_offsets[name] = last.sequence + 1 if name == SITE else 0, 2
    first = district.sign_with(Reading(sequence, time_ms + gap_ms, (500, 0, 0, 0), bytes(32)), "meter", name)
    # A block would discard a reading whose key it has only just learned.
    for block_entries in [[*entries, first]] if name == SITE else [entries, [first]]:
        assert district.commit(block_entries, elapsed_ms=gap_ms + 1).rejections == ()
    district.meters[name] = (500, first.digest)
    if is_during_solve:
        district.run_solve()


@pytest.mark.parametrize("name", [SITE, "new"], ids=["rebase", "exchange"])
@pytest.mark.parametrize(("gap_ms", "is_during_solve"), [(0, False), (10_000, False), (10_000, True)])
def test_statement_follows_a_meter_service(tmp_path, name, gap_ms, is_during_solve, monkeypatch):
    shorten_days(monkeypatch, 3)
    district = start_district()
    interval = district.get_interval()
    service_meter(district, name, gap_ms, is_during_solve)
    district.run_intervals(3)
    bill = next(bills[SITE] for bills in district.bills if bills[SITE].interval == interval)
    assert gap_ms or bill.metered_wh[0] == 3_000 + DRAWN_WH
    energy_wh = check_statements(tmp_path, district, range(interval, interval + 3))
    assert gap_ms or energy_wh == 3_000 + 3 * DRAWN_WH


@pytest.mark.parametrize("delay_count", [0, 3])
def test_statement_follows_the_backlog_of_an_exchanged_meter(tmp_path, delay_count, monkeypatch):
    shorten_days(monkeypatch, 3)
    district = start_district()
    interval, (drawn_wh, digest) = district.get_interval(), district.meters.pop(SITE)
    queued = Reading(interval + 1, interval * INTERVAL_MS + 300_000, (drawn_wh + 3_000, 0, 0, 0), digest)
    service = MeterService(1, SITE, 0, create_meter_card("new"), queued.time_ms)
    entries = [district.sign_with(service, "owner", SITE), district.sign_with(service, "feeder", 0)]
    assert district.commit(entries, elapsed_ms=queued.time_ms - district.time_ms).rejections == ()
    district.install_meter("new")
    district.run_intervals(delay_count)
    assert district.state.is_client(create_key("meter", SITE).public_key)
    assert district.list_reasons([district.sign_with(queued, "meter", SITE)]) == []
    district.run_intervals(5 - delay_count)
    assert check_statements(tmp_path, district, range(interval, interval + 5)) == 3_000 + 5 * DRAWN_WH


def check_statements(tmp_path, district, intervals):
    """Check them while `intervals` are provisional, and once they are final. Return their final energy."""
    height = district.height
    while not (reference := district.outcome.final_day) or reference.end_interval < intervals.stop:
        skip_intervals(district, 10)
    ledger = district.seal_ledger()
    for name, last_height in (("provisional", height), ("final", None)):
        reader = open_reader(tmp_path / name, ledger, SITE, last_height)
        check_periods(reader, SITE, check_statement(reader, SITE), intervals)
    rows = read_site_statement(reader, SITE, intervals)[1].rows
    return 1000 * sum(
        Decimal(row["metered_kwh"])
        for row in rows
        if (row["line"], row["market"]) == ("deviation", "electricity")
    )
