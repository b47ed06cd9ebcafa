"""A record's registers make a total exact, although no reading covers the time around it."""

import pytest
from msgspec.structs import replace

from gridquorum.market.credit.cases import list_flags
from gridquorum.market.credit.meter_cases import RULE_SILENT_METER
from gridquorum.market.metering.readings import RULE_ROLLBACK
from gridquorum.market.settlement import open_days
from gridquorum.market.settlement.clearing import _compute_term_debts
from gridquorum.protocol.cases import MeteredService, MeterService
from gridquorum.protocol.changes import MeteredJoin, SiteExit, SiteJoin
from gridquorum.protocol.encoding import ZERO_DIGEST
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, MINUTE_MS
from tests.audit.statements import check_statement, open_reader, shorten_days, skip_intervals
from tests.known_bugs import mark_known_bug
from tests.market.final_days import FinalDays, finalize_days
from tests.membership.changing_district import DRAWN_WH, create_meter_card, create_site_card, start_district
from tests.membership.test_terms import apply_change

SITE = 1


def submit_service(district, name, time_ms, closing_wh=None, opening_wh=None):
    registers_wh = (None if value is None else (value, 0, 0, 0) for value in (closing_wh, opening_wh))
    service = MeteredService(district.height, SITE, 0, create_meter_card(name), time_ms, *registers_wh)
    return district.list_reasons(
        [district.sign_with(service, "owner", SITE), district.sign_with(service, "feeder", 0)]
    )


def start_unconfirmed_district():
    """The check meter and the grid's fall silent, so that no balance can stand in for a record."""
    district = start_district()
    del district.meters[0], district.meters["check"]
    return district


def collect_final_days(monkeypatch):
    """The result receives the output of each later step of a final run."""
    published, advance_run = FinalDays(), open_days.advance_run

    def record_step(*arguments):
        run, history, output = advance_run(*arguments)
        published.add_output(output)
        return run, history, output

    monkeypatch.setattr(open_days, "advance_run", record_step)
    return published


def sum_final_wh(district, site):
    return finalize_days(district.state).sum_energy_wh(site)


@pytest.mark.parametrize("name", [SITE, "new"], ids=["rebase", "exchange"])
def test_exchange_bills_both_meters_between_their_records(name, tmp_path):
    district = start_unconfirmed_district()
    earlier_wh, (last_wh, _) = sum_final_wh(district, SITE), district.meters.pop(SITE)
    skip_intervals(district, 3)
    assert submit_service(district, name, district.time_ms - 20 * MINUTE_MS, last_wh + 7_777, 500) == []
    district.meters[name] = (5_500, ZERO_DIGEST)
    skip_intervals(district, 2)
    assert sum_final_wh(district, SITE) - earlier_wh == 7_777 + 5_000 + 2 * DRAWN_WH
    check_statement(open_reader(tmp_path / "copy", district.seal_ledger(), SITE), SITE)


@pytest.mark.parametrize(("running_count", "outage_count"), [(0, 0), (2, 0), (0, 3)])
def test_exchange_bills_the_new_meters_queue_although_the_old_gateway_repeats_its_last_value(
    running_count, outage_count, tmp_path
):
    """The old meter counts for `running_count` intervals beyond the record's time, or after an outage."""
    district = start_unconfirmed_district()
    earlier_wh, time_ms = sum_final_wh(district, SITE), district.get_interval() * INTERVAL_MS
    if running_count:
        skip_intervals(district, running_count)
    first_interval, (last_wh, digest) = district.get_interval(), district.meters.pop(SITE)
    if outage_count:
        skip_intervals(district, outage_count)
    unsigned_wh = 100 * (outage_count > 0)
    district.meters[SITE], district.step_by_meter = (last_wh + unsigned_wh, digest), {SITE: 0}
    skip_intervals(district, 4)
    service = MeterService(district.height, SITE, 0, create_meter_card("new"), time_ms)
    signers = ("owner", SITE), ("feeder", 0)
    assert district.list_reasons([district.sign_with(service, *signer) for signer in signers]) == []
    district.meters, district.step_by_meter = {"new": (500, ZERO_DIGEST)}, {"new": 7_000}
    boundaries = range(first_interval, district.get_interval() + 1)
    queue = [entry for item in boundaries for entry in district._sign_readings(item * INTERVAL_MS + 1000)]
    assert not district.commit(queue, elapsed_ms=2000).rejections
    skip_intervals(district, 1)
    expected_wh = running_count * DRAWN_WH + unsigned_wh + len(boundaries) * 7_000
    assert sum_final_wh(district, SITE) - earlier_wh == pytest.approx(expected_wh, abs=20)
    check_statement(open_reader(tmp_path / "copy", district.seal_ledger(), SITE), SITE)


@pytest.mark.parametrize("is_confirmed", [False, True])
@pytest.mark.parametrize("has_registers", [False, True])
@pytest.mark.parametrize("delay_count", [16, 23])
def test_exchange_that_names_a_final_day_bills_the_new_meters_energy_once(
    delay_count, has_registers, is_confirmed, tmp_path, monkeypatch
):
    """The old gateway repeats its last value, so no day waits for the record."""
    shorten_days(monkeypatch, 6)
    district = start_district()
    if not is_confirmed:
        district.step_by_meter = dict.fromkeys((0, "check"), DRAWN_WH)
    earlier_wh, first_interval = sum_final_wh(district, SITE), district.get_interval()
    published = collect_final_days(monkeypatch)
    time_ms, (last_wh, _) = first_interval * INTERVAL_MS, district.meters[SITE]
    district.step_by_meter[SITE] = 0
    skip_intervals(district, delay_count)
    assert district.state.settlement.days.first_open_interval > first_interval
    fields = district.height, SITE, 0, create_meter_card("new"), time_ms
    registers_wh = (last_wh, 0, 0, 0), (500 + DRAWN_WH, 0, 0, 0)
    service = MeteredService(*fields, *registers_wh) if has_registers else MeterService(*fields)
    signers = ("owner", SITE), ("feeder", 0)
    assert district.list_reasons([district.sign_with(service, *signer) for signer in signers]) == []
    repeated = district.sign_with(replace(service, service_count=1), "owner", SITE)
    assert district.list_reasons([repeated]) == [Reason.REPLAY]
    del district.meters[SITE]
    others, district.meters = district.meters, {"new": (500, ZERO_DIGEST)}
    boundaries = range(first_interval, district.get_interval() + 1)
    queue = [entry for item in boundaries for entry in district._sign_readings(item * INTERVAL_MS)]
    assert not district.commit(queue, elapsed_ms=2000).rejections
    district.meters |= others
    skip_intervals(district, 18)
    final = finalize_days(district.state, published)
    assert final.sum_energy_wh(SITE) - earlier_wh == (delay_count + 18) * DRAWN_WH
    if is_confirmed:
        assert abs(final.history.suspense.balances_micros).max() < 100  # The mean price is rounded.
    check_statement(open_reader(tmp_path / "copy", district.seal_ledger(), SITE), SITE)


@pytest.mark.parametrize("change_wh", [-1, 50_000_000])
def test_closing_registers_to_which_no_reading_leads_are_refused(change_wh):
    district = start_district()
    last_wh, _ = district.meters[SITE]
    reasons = submit_service(district, "new", district.time_ms, last_wh + change_wh)
    assert reasons == [Reason.IMPLAUSIBLE_REGISTER] * 2
    assert submit_service(district, "new", district.time_ms, last_wh) == []


def test_repeated_record_is_a_replay_only_with_the_registers_that_have_applied():
    district = start_district()
    (last_wh, _), time_ms = district.meters[SITE], district.time_ms
    assert submit_service(district, "new", time_ms, last_wh, 500) == []
    for registers_wh in ((last_wh, 500), (last_wh, None), (None, 500)):
        assert submit_service(district, "new", time_ms, *registers_wh) == [Reason.REPLAY] * 2
    for registers_wh in ((last_wh + 1, 500), (last_wh, 501), (500, last_wh)):
        assert submit_service(district, "new", time_ms, *registers_wh) == [Reason.INVALID_CHANGE] * 2


def test_first_reading_must_follow_the_opening_registers():
    district = start_district()
    assert submit_service(district, "new", district.time_ms, opening_wh=50_000_000) == []
    district.meters = {"new": (0, ZERO_DIGEST)}
    end_ms = (district.get_interval() + 1) * INTERVAL_MS
    outcome = district.commit(district._sign_readings(end_ms), elapsed_ms=INTERVAL_MS)
    assert [rejection.reason for rejection in outcome.rejections] == [Reason.IMPLAUSIBLE_REGISTER]


def test_registers_need_a_time_that_can_still_be_billed(monkeypatch):
    shorten_days(monkeypatch, 3)
    district = start_district()
    skip_intervals(district, 12)
    open_ms = district.state.settlement.days.first_open_interval * INTERVAL_MS
    assert open_ms > district.genesis.first_interval * INTERVAL_MS
    # The same key has readings after the second time.
    for name, time_ms in (("new", open_ms - 1), (SITE, open_ms)):
        assert submit_service(district, name, time_ms, opening_wh=1) == [Reason.OUT_OF_BOUNDS] * 2
    assert submit_service(district, "new", open_ms, opening_wh=1) == []


def test_repeated_join_bills_the_site_from_its_original_time(tmp_path):
    """The site draws from its first join on, which was among the blocks of an accepted loss."""
    district = start_district()
    start_ms, district.step_by_meter = (
        district.get_interval() * INTERVAL_MS,
        dict.fromkeys((0, "check"), 3 * DRAWN_WH),
    )
    district.step_by_meter |= {1: DRAWN_WH, 2: DRAWN_WH}
    skip_intervals(district, 3)
    apply_change(district, MeteredJoin(create_site_card(3), start_ms, (40_000, 0, 0, 0)))
    district.sites.append(3)
    district.meters[3] = (40_000 + 3 * DRAWN_WH, ZERO_DIGEST)
    skip_intervals(district, 2)
    final = finalize_days(district.state)
    assert final.sum_energy_wh(3) == 5 * DRAWN_WH
    assert final.findings == [] and not final.history.suspense.balances_micros.any()
    check_statement(open_reader(tmp_path / "copy", district.seal_ledger(), 3), 3)


def test_join_cannot_precede_the_district():
    district = start_district()
    join = MeteredJoin(create_site_card(3), district.genesis.first_interval * INTERVAL_MS, (0, 0, 0, 0))
    assert set(district.list_reasons(district.sign_approvals(replace(join, start_ms=join.start_ms - 1)))) == {
        Reason.INVALID_CHANGE
    }
    assert district.list_reasons(district.sign_approvals(join)) == []


def test_departed_site_with_a_dead_meter_is_billed_up_to_its_closing_registers():
    district = start_unconfirmed_district()
    earlier_wh, (last_wh, _) = sum_final_wh(district, SITE), district.meters.pop(SITE)
    apply_change(district, SiteExit(SITE))
    district.sites.remove(SITE)
    end_interval = district.members.unmetered_intervals[SITE]
    skip_intervals(district, end_interval + 2 - district.get_interval())
    end_ms, closing_wh = end_interval * INTERVAL_MS, last_wh + 123_456
    assert submit_service(district, "new", end_ms, closing_wh) == [Reason.WRONG_KEY] * 2
    assert submit_service(district, SITE, end_ms + 1, closing_wh) == [Reason.OUT_OF_BOUNDS] * 2
    assert submit_service(district, SITE, end_ms, closing_wh) == []
    assert sum_final_wh(district, SITE) - earlier_wh == 123_456


@pytest.mark.parametrize("name", [SITE, "new"], ids=["rebase", "exchange"])
def test_day_does_not_wait_for_a_meter_that_can_deliver_nothing_more(name, monkeypatch):
    shorten_days(monkeypatch, 24)
    monkeypatch.setattr("gridquorum.market.metering.retired_meters.RETIRED_BACKLOG_INTERVAL_COUNT", 4)
    district = start_district()
    district.meters[name] = district.meters.pop(SITE)
    district.commit(elapsed_ms=MINUTE_MS)
    assert submit_service(district, name, district.time_ms) == []
    skip_intervals(district, 30)
    assert district.state.settlement.days.first_open_interval > district.genesis.first_interval


def test_join_that_is_repeated_after_its_day_is_billed_in_the_next_one(monkeypatch):
    shorten_days(monkeypatch, 6)
    district = start_district()
    start_ms = district.get_interval() * INTERVAL_MS
    skip_intervals(district, 6)
    assert district.state.settlement.days.days[0].network is not None
    apply_change(district, MeteredJoin(create_site_card(3), start_ms, (40_000, 0, 0, 0)))
    district.sites.append(3)
    district.meters[3] = (40_000 + 6 * DRAWN_WH, ZERO_DIGEST)
    skip_intervals(district, 2)
    assert sum_final_wh(district, 3) == 8 * DRAWN_WH


@pytest.mark.parametrize("delay_count", [1, 9, 22])
def test_joiners_collateral_does_not_depend_on_when_its_join_is_approved(delay_count, monkeypatch):
    """The last approval is early or late in the first day, or after that day's final run."""
    shorten_days(monkeypatch, 12)
    district = start_district()
    first_interval = district.get_interval()
    skip_intervals(district, delay_count)
    apply_change(district, MeteredJoin(create_site_card(3), first_interval * INTERVAL_MS, (0, 0, 0, 0)))
    clearing = district.state.settlement.clearing
    period = replace(clearing.open_period, end_interval=first_interval + 24)
    clearing = replace(clearing, recurring_micros=0 * clearing.recurring_micros + 24_000)
    parameters = district.members.parameters.billing
    term_count = (parameters.payment_term_day_count + parameters.payment_grace_day_count) * HORIZON
    assert _compute_term_debts(district.state.roster.topology, clearing, period)[3] == 1000 * term_count


@pytest.mark.parametrize("silent_count", [0, 16])
@pytest.mark.parametrize("error_wh", [3 * DRAWN_WH, 50_000_000, -100_000_000])
@pytest.mark.parametrize("name", [SITE, "new"], ids=["rebase", "exchange"])
def test_first_reading_stands_in_for_mistyped_opening_registers(
    name, error_wh, silent_count, tmp_path, monkeypatch
):
    """With a `silent_count`, a day with the mistyped registers is final before that reading."""
    shorten_days(monkeypatch, 6)
    monkeypatch.setattr(open_days, "MIN_DEADLINE_MS", 0)
    monkeypatch.setattr(open_days, "DAY_MS", 0)
    district = start_unconfirmed_district()
    earlier_wh, published = sum_final_wh(district, SITE), collect_final_days(monkeypatch)
    (last_wh, _), opening_wh = district.meters.pop(SITE), 200_000_000
    assert submit_service(district, name, district.time_ms, last_wh, opening_wh + error_wh) == []
    if silent_count:
        skip_intervals(district, silent_count)
    district.meters[name] = (opening_wh, ZERO_DIGEST)
    for _ in range(10):
        end_ms = (district.get_interval() + 1) * INTERVAL_MS
        outcome = district.commit(district._sign_readings(end_ms), elapsed_ms=end_ms - district.time_ms)
    assert not outcome.rejections
    assert RULE_ROLLBACK not in [flag.rule for flag in list_flags(district.state.credit.cases)]
    skip_intervals(district, 12)
    district.finish_due_work()
    assert finalize_days(district.state, published).sum_energy_wh(SITE) - earlier_wh == 21 * DRAWN_WH
    check_statement(open_reader(tmp_path / "copy", district.seal_ledger(), SITE), SITE)


@pytest.mark.parametrize("opening_wh", [(0, 500, 0, 0), (500, 0, 500, 0)], ids=["direction", "market"])
def test_opening_value_of_a_register_that_shows_0_is_refuted(opening_wh):
    district = start_unconfirmed_district()
    card = replace(create_meter_card("new"), specification=(create_meter_card("new").rating_w[0], 0))
    service = MeteredService(district.height, SITE, 0, card, district.time_ms, None, opening_wh)
    signers = ("owner", SITE), ("feeder", 0)
    assert district.list_reasons([district.sign_with(service, *signer) for signer in signers]) == []
    district.meters = {"new": (500, ZERO_DIGEST)}
    for _ in range(8):
        end_ms = (district.get_interval() + 1) * INTERVAL_MS
        outcome = district.commit(district._sign_readings(end_ms), elapsed_ms=end_ms - district.time_ms)
    assert not outcome.rejections


@mark_known_bug("journal/bugs/bug-joiner-pays-before-first-reading.md")
def test_joiner_without_a_row_is_not_flagged_before_its_first_reading():
    district = start_district()
    apply_change(district, SiteJoin(create_site_card(3)))
    skip_intervals(district, 12)
    district.finish_due_work()
    rules = [flag.rule for flag in list_flags(district.state.credit.cases) if flag.site == 3]
    assert RULE_SILENT_METER not in rules
