"""What the balances of a feeder tree show: thefts, glitches, and the energy of meters without readings."""

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.market.reconciliation.gap_monitors import GapMonitors, check_interval, list_levels
from gridquorum.market.settlement import open_days
from gridquorum.market.settlement.interval_terms import GapRuling, freeze_terms
from gridquorum.market.settlement.provisional_run import run_provisionally
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.cases import Verdict
from gridquorum.protocol.final_bills import Quality
from gridquorum.protocol.units import HORIZON, INTERVAL_MS
from tests.final_run.districts import (
    FIRST_INTERVAL,
    OWN_KINDS,
    REFERENCE_PRICES,
    START_MS,
    District,
    Glitch,
    record_intervals,
    settle_district,
    start_ledger,
)
from tests.final_run.test_meters import check_true_energies

EQUAL_LOADS_WH = (100_000, 100_001)


def create_chain(seed=0, **keys):
    """Feeder `f` is the parent of `f + 1`, and has sites `f`, `f + 4` and `f + 8`. Site 12 is the grid."""
    return District(seed, 12, 4, 4, load_range_wh=EQUAL_LOADS_WH, **keys)


def get_first_index(ledger):
    return ledger.findings[0].flag.heights[1] - FIRST_INTERVAL


def sum_suspense_micros(ledger):
    totals = {}
    for feeder, amount_micros in (
        item for summary in ledger.summaries for item in summary.suspense_payments_micros
    ):
        totals[feeder] = totals.get(feeder, 0) + amount_micros
    return totals


@pytest.mark.parametrize("market", [0, 1])
@pytest.mark.parametrize("site", [0, 2, 6, 10])
def test_theft_opens_a_case_on_its_own_feeder_within_two_hours_at_any_depth(site, market):
    district = create_chain(site, is_noisy=True)
    district.gains[site, market, 40:] *= 0.25
    feeder = int(district.tree.site_nodes[site, market]) - 1
    ledger = settle_district(district)
    assert {item.flag.feeder for item in ledger.findings} == {feeder}
    assert 40 <= get_first_index(ledger) < 48
    assert {dict(item.flag.numbers)["market"] for item in ledger.findings} == {market}
    assert site in {suspect for item in ledger.findings[:8] for suspect in item.suspects}
    assert {item.flag.site for item in ledger.findings} <= {None, site}


def test_gap_waits_in_the_suspense_account_so_that_no_neighbour_pays_for_it():
    honest, district = create_chain(day_count=2), create_chain(day_count=2)
    district.gains[3, 0, 40:60] = 0.5
    expected, ledger = settle_district(honest), settle_district(district)
    stolen_micros = ((district.true_wh - district.metered_wh)[3, 0] * district.prices[0]).sum() // 1000
    premium_micros = sum_suspense_micros(ledger)[3] - stolen_micros
    assert list(sum_suspense_micros(ledger)) == [3]
    assert 0 <= premium_micros < stolen_micros / 4
    assert np.array_equal(ledger.sum_lines(LineKind.FEEDER_LOSS), expected.sum_lines(LineKind.FEEDER_LOSS))
    # The thief's fees go to all members.
    assert (np.delete(ledger.sum_lines() - expected.sum_lines(), 3) <= 0).all()
    assert ledger.days.history.meters.doubted_nodes == (4,)


def test_ruling_ends_the_doubt_after_its_interval():
    """The check meter reads 1% high from the ruling's interval on, which the sites share after that."""
    district = District(0, day_count=2)
    district.gains[7, 0, 100:], district.gains[0, 0, 40:100] = 1.01, 0.5
    ledger = start_ledger(district)
    ledger.add_readings(district.sign_all_readings())
    record_intervals(ledger, district, 100)
    record_intervals(ledger, district, 101, rulings=[GapRuling(1, Verdict.SITE_LIABLE, 0)])
    record_intervals(ledger, district)
    ledger.finish_runs()
    assert ledger.findings[-1].flag.heights[1] == FIRST_INTERVAL + 99
    assert ledger.days.history.meters.doubted_nodes == ()
    gaps_wh = district.metered_wh[7, 0] - district.metered_wh[[0, 2, 4], 0].sum(0)
    shared_micros = (gaps_wh * district.prices[0])[np.r_[:40, 101 : 2 * HORIZON]].sum() / 1000
    assert ledger.sum_lines(LineKind.FEEDER_LOSS).sum() == pytest.approx(shared_micros, abs=10)


def settle_with_ruling(district, ruling):
    """The ruling is in the second day. Prices are usual, so that no premium applies."""
    district.prices[:] = 200_000
    ledger = start_ledger(district)
    ledger.add_readings(district.sign_all_readings())
    record_intervals(ledger, district, 120)
    record_intervals(ledger, district, 121, rulings=[ruling] if ruling else [])
    record_intervals(ledger, district)
    ledger.finish_runs()
    assert not any(sum_suspense_micros(ledger).values())
    assert ledger.days.history.suspense.weights_wh is None
    return ledger


def test_liable_site_pays_for_the_gap_of_all_days_in_doubt():
    district = create_chain(day_count=2)
    expected = settle_with_ruling(district, None)
    district.gains[2, 0, 40:110] = 0.5
    ledger = settle_with_ruling(district, GapRuling(3, Verdict.SITE_LIABLE, 2))
    kinds = LineKind.DEVIATION, LineKind.RESTITUTION, LineKind.FEEDER_LOSS
    assert np.array_equal(ledger.sum_lines(*kinds), expected.sum_lines(*kinds))
    assert np.flatnonzero(ledger.sum_lines(LineKind.RESTITUTION)).tolist() == [2]


def test_dismissed_gap_is_shared_below_its_feeder_by_the_energy_while_it_was_in_doubt():
    district = create_chain(day_count=2)
    district.gains[2, 0, 40:110] = 0.5
    ledger = settle_with_ruling(district, GapRuling(3, Verdict.DISMISSED))
    weights_wh = np.abs(district.metered_wh[:13, 0, 40:121]).sum(1) * (district.tree.site_nodes[:, 0] >= 3)
    gap_micros = 200 * (district.true_wh - district.metered_wh)[2, 0].sum()
    assert ledger.sum_lines(LineKind.FEEDER_LOSS) == pytest.approx(
        gap_micros * weights_wh / weights_wh.sum(), abs=1
    )


@pytest.mark.parametrize("feeder", [0, 2])
def test_gap_of_a_false_check_meter_is_cancelled_by_its_ruling(feeder):
    district = create_chain(day_count=2)
    expected = settle_with_ruling(district, None)
    district.gains[13 + feeder, 0, 40:110] = 1.1
    ledger = settle_with_ruling(district, GapRuling(1 + feeder, Verdict.CHECK_METER_FALSE))
    assert np.array_equal(ledger.sum_lines(), expected.sum_lines())


@pytest.mark.parametrize("feeder", range(4))
def test_false_check_meter_opens_one_case_and_costs_no_site_anything(feeder):
    honest, district = create_chain(), create_chain()
    district.gains[13 + feeder, 0, 40:] = 1.1
    district.prices[:] = honest.prices[:] = 200_000
    expected, ledger = settle_district(honest), settle_district(district)
    assert ledger.list_cases() == [("feeder_gap", feeder)]
    assert sum(sum_suspense_micros(ledger).values()) == 0
    assert np.array_equal(ledger.sum_lines(), expected.sum_lines())


def test_losses_of_a_feeder_are_shared_by_all_sites_below_it():
    district = create_chain()
    district.true_wh[[13, 14, 15], 0] += 1000
    district.true_wh[12, 0] -= 1000
    ledger = settle_district(district)
    # Only feeder 2 loses energy.
    weights_wh = np.abs(district.true_wh[:13, 0, :HORIZON]).sum(1) * (district.tree.site_nodes[:, 0] >= 3)
    expected_micros = district.prices[0, :HORIZON].sum() * weights_wh / weights_wh.sum()
    assert ledger.sum_lines(LineKind.FEEDER_LOSS) == pytest.approx(expected_micros, abs=1)


@pytest.mark.parametrize("market", [0, 1])
@pytest.mark.parametrize(
    "meter", [2, 12, 13, 15], ids=["site", "grid", "top check meter", "nested check meter"]
)
@pytest.mark.parametrize("minutes", [range(600, 640), range(1420, 1480)], ids=str)
def test_glitch_that_no_gateway_saw_is_repaired_in_the_right_meter(minutes, meter, market):
    """The glitch is too small to make a register fall."""
    district = create_chain(day_count=2, error_fraction=0.01)
    market *= meter != 12
    glitch = Glitch(meter, 2 * market + (meter == 12), 30_000, minutes)
    district.true_wh[:12] += 60_000 * (district.true_wh[:12] > 0)
    district.update_flows()
    ledger = settle_district(district, district.sign_all_readings(glitch=glitch))
    check_true_energies(ledger, district)
    assert np.abs(ledger.sum_lines(LineKind.FEEDER_LOSS)).max() == 0
    assert set(np.nonzero(ledger.stack_energies("qualities") == Quality.REPAIRED)[0].tolist()) == {meter} - {
        13,
        15,
    }


def shift_peaks(peak_count):
    """Site 0 has true peaks, and its register shows each one an interval early."""
    district = District(0, load_range_wh=EQUAL_LOADS_WH)
    indexes = 10 + 10 * np.arange(peak_count)
    district.true_wh[0, 0, indexes] += 60_000
    district.update_flows()
    district.true_wh[0, 0, indexes] -= 60_000
    district.true_wh[0, 0, indexes - 1] += 60_000
    return settle_district(district)


def test_three_glitches_in_a_day_open_a_case():
    assert shift_peaks(2).findings == []
    (finding,) = shift_peaks(3).findings
    assert (finding.flag.rule, finding.flag.feeder, dict(finding.flag.numbers)["glitch_count"]) == (
        "feeder_gap",
        0,
        3,
    )


@pytest.mark.parametrize("lost_meters", [(3,), (3, 16), (3, 16, 15), (3, 12)], ids=str)
def test_site_that_withholds_readings_pays_for_its_draw_at_the_high_price(lost_meters):
    """Site 3 is on the deepest feeder. The check meters above it, or the grid's meter, are silent too."""
    district = create_chain(error_fraction=0)
    district.true_wh[3, 0, 42] += 130_000
    district.prices[0, 38:48] = [50_000] * 4 + [900_000] + [50_000] * 5
    district.update_flows()
    ledger = settle_district(
        district, district.sign_all_readings(outages=[(meter, range(601, 690)) for meter in lost_meters])
    )
    assert ledger.findings == []
    assert ledger.stack_energies()[3, 0] == pytest.approx(district.true_wh[3, 0, :HORIZON], abs=2)
    assert ledger.sum_lines(*OWN_KINDS) == pytest.approx(
        district.compute_own_micros(district.true_wh), abs=5000
    )


def test_dead_meters_site_pays_for_what_the_check_meter_shows_within_its_connection():
    district = District(0, load_range_wh=EQUAL_LOADS_WH, error_fraction=0)
    district.true_wh[0, 0, 50:60] += 100_000
    district.update_flows()
    ledger = settle_district(district, district.sign_all_readings(outages=[(0, range(600, 9999))]))
    check_true_energies(ledger, district)
    qualities = ledger.stack_energies("qualities")[0, 0, 38:]
    assert (
        qualities.tolist()
        == [Quality.MEASURED]
        + [Quality.ESTIMATED] * 11
        + [Quality.SUBSTITUTED] * 10
        + [Quality.ESTIMATED] * 36
    )


def test_silent_site_does_not_pay_for_a_theft_that_opens_a_case():
    district = District(0, load_range_wh=EQUAL_LOADS_WH, error_fraction=0)
    district.true_wh[2, 0] *= 10
    district.update_flows()
    district.gains[2, 0, 50:] = 0.2
    ledger = settle_district(district, district.sign_all_readings(outages=[(0, range(600, 9999))]))
    assert ("feeder_gap", 0) in ledger.list_cases()
    assert np.array_equal(ledger.stack_energies()[0], district.true_wh[0, :, :HORIZON])


@pytest.mark.parametrize("minutes", [range(601, 690), range(1380, 1500), range(1380, 1700)], ids=str)
def test_theft_behind_lost_readings_opens_a_case_when_they_resume(minutes):
    """Site 0 bypasses its meter only while its readings are lost."""
    district = District(0, day_count=2, is_noisy=True, load_range_wh=EQUAL_LOADS_WH)
    district.gains[0, 0, minutes.start // 15 + 1 : minutes.stop // 15] = 0.2
    ledger = settle_district(district, district.sign_all_readings(outages=[(0, minutes)]))
    assert ("feeder_gap", 0) in ledger.list_cases()


@pytest.mark.parametrize("seed", range(6))
def test_outages_of_honest_meters_open_no_case_while_their_sites_leave_their_rows(seed):
    district = District(seed, 12, 4, 4, 2, is_noisy=True)
    generator, limits_wh = district.generator, district.network.limits_wh[:12]
    # Each site changes its load each hour, anywhere within its connection.
    fractions = generator.random((12, 2, district.interval_count // 4 + 1)).repeat(4, 2)[
        ..., : district.interval_count
    ]
    district.true_wh[:12] = fractions * limits_wh.sum(2, keepdims=True) - limits_wh[..., :1]
    district.update_flows()
    outages = [
        (generator.integers(17), range(first, first + generator.geometric(1 / 120)))
        for first in generator.integers(1, 2800, 30)
    ]
    assert settle_district(district, district.sign_all_readings(5, outages)).findings == []


def test_new_surveyed_loss_and_a_new_site_keep_the_baselines():
    """A theft of 2.5% of the feeder is within the band, so only the earlier baseline shows it."""
    district = District(0, 10, 1, day_count=2, load_range_wh=EQUAL_LOADS_WH, error_fraction=0)
    district.true_wh[:10, 0] = district.rows_wh[:10, 0] = 100_000
    district.update_flows()
    district.gains[0, 0, HORIZON:] = 0.75
    ledger = start_ledger(district)
    ledger.add_readings(district.sign_all_readings())
    record_intervals(ledger, district, 50)
    old = replace(ledger.network, parameters=replace(ledger.network.parameters, feeder_loss_ppm=4000))
    ledger.network = old
    record_intervals(ledger, district, HORIZON)
    ledger.network = replace(
        old, site_nodes=old.site_nodes[np.r_[:11, 0]], connections_w=old.connections_w[np.r_[:11, 0]]
    )
    for index in range(HORIZON, district.interval_count):
        position = district.create_position(index)
        ledger.record_interval(
            replace(
                position,
                packed_power_w=position.packed_power_w + bytes(16),
                packed_traded_micros=position.packed_traded_micros + bytes(16),
            )
        )
    ledger.finish_runs()
    assert HORIZON <= get_first_index(ledger) < HORIZON + 8


def run_prompt_checks(district, readings, interval_count=60):
    """Return the indexes of the intervals with a finding, and the provisional runs."""
    ledger, monitors, indexes, runs = start_ledger(district), GapMonitors(), [], []
    for index in range(interval_count):
        end_ms = START_MS + (index + 1) * INTERVAL_MS
        ledger.add_readings(
            {
                meter: items[(items[:, 0] <= end_ms) & (items[:, 0] >= end_ms - INTERVAL_MS)]
                for meter, items in readings.items()
            }
        )
        terms = freeze_terms(district.network, district.create_position(index), REFERENCE_PRICES, 0, index)
        runs.append(run_provisionally(ledger.days, district.network, terms))
        monitors, findings = check_interval(
            district.network, list_levels(district.network), monitors, runs[-1].observation
        )
        ledger.days = open_days.record_interval(ledger.days, district.network, terms, (), end_ms)
        indexes += [index] * bool(findings)
    return indexes, runs


def test_provisional_bills_of_timely_meters_are_the_final_own_lines():
    district = create_chain(is_noisy=True)
    readings = district.sign_all_readings(5)
    indexes, runs = run_prompt_checks(district, readings, HORIZON)
    provisional_micros = sum(posting.amounts_micros for run in runs for posting in run.postings)
    assert indexes == []
    assert np.array_equal(provisional_micros, settle_district(district, readings).sum_lines(*OWN_KINDS[1:]))


def test_provisional_run_bills_a_silent_site_as_scheduled():
    district = District(0)
    _, runs = run_prompt_checks(district, district.sign_all_readings(outages=[(0, range(30, 90))]), 8)
    is_estimated = [run.observation.energy.quality[0, 0] == Quality.ESTIMATED for run in runs]
    assert is_estimated == [False, True, True, True, True, True, False, False]
    assert [not any(item.amounts_micros[0] for item in run.postings) for run in runs] == is_estimated


def test_prompt_check_finds_a_lasting_theft_in_its_second_interval():
    district = create_chain(is_noisy=True)
    district.gains[3, 0, 40:] *= 0.25
    assert run_prompt_checks(district, district.sign_all_readings())[0] == list(range(41, 60))


@pytest.mark.parametrize("seed", range(8))
def test_prompt_check_opens_no_case_for_one_glitch(seed):
    district = create_chain(seed, is_noisy=True)
    meter, start, length, amount_wh = district.generator.integers(
        (0, 100, 1, -90_000), (17, 500, 91, 90_000)
    ).tolist()
    glitch = Glitch(meter, int(meter == 12), amount_wh, range(start, start + length), "reading")
    assert run_prompt_checks(district, district.sign_all_readings(5, glitch=glitch), 50)[0] == []


def sign_beside_boundaries(district, period_minutes, offset_minutes):
    """Site 0 signs only `offset_minutes` after each multiple of `period_minutes`."""
    readings = district.sign_all_readings(1)
    return readings | {0: readings[0][offset_minutes::period_minutes]}


@pytest.mark.parametrize(("period_minutes", "offset_minutes"), [(5, 2), (15, 3), (15, 7), (45, 20)])
def test_meter_that_signs_beside_the_boundaries_opens_a_case_only_for_a_theft(period_minutes, offset_minutes):
    """Its load jumps between 30 and 170 kWh at random boundaries, which its rows do not show."""
    district = District(0, day_count=2, is_noisy=True, load_range_wh=EQUAL_LOADS_WH)
    district.true_wh[0, 0] = district.generator.choice([30_000, 170_000], district.interval_count)
    district.update_flows()
    assert (
        settle_district(district, sign_beside_boundaries(district, period_minutes, offset_minutes)).findings
        == []
    )
    district.gains[0, 0, 40:] *= 0.5
    ledger = settle_district(district, sign_beside_boundaries(district, period_minutes, offset_minutes))
    assert ledger.list_cases() == [("feeder_gap", 0)]


@pytest.mark.parametrize("lost_minutes", [range(599, 602), range(598, 603), range(598, 693)], ids=str)
def test_step_of_a_load_at_a_boundary_without_a_reading_opens_no_case(lost_minutes):
    district = District(0, 2, 1, load_range_wh=EQUAL_LOADS_WH)
    district.true_wh[0, 0] = np.where((np.arange(district.interval_count) - 40) // 6 == 0, 290_000, 10_000)
    district.update_flows()
    assert settle_district(district, district.sign_all_readings(1, [(0, lost_minutes)])).findings == []


def test_small_opposite_spike_excuses_no_larger_theft_behind_lost_readings():
    district = District(0, load_range_wh=EQUAL_LOADS_WH)
    district.gains[0, 0, 40:46], district.gains[0, 0, 46] = 0.5, 1.5
    ledger = settle_district(district, district.sign_all_readings(outages=[(0, range(601, 690))]))
    assert ledger.list_cases() == [("feeder_gap", 0)]
