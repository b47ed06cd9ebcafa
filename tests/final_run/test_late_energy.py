"""Late energy belongs to the time at which it flowed, and refunds whoever has paid for it.

Each history is compared with the same physical flows, billed from complete and timely readings.
"""

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.market.settlement import final_run, open_days
from gridquorum.market.settlement.interval_terms import GapRuling
from gridquorum.market.settlement.utility_accounts import EnergySpan
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.cases import Verdict
from gridquorum.protocol.units import HORIZON, INTERVAL_MS
from tests.final_run.districts import (
    FIRST_INTERVAL,
    START_MS,
    District,
    Ledger,
    record_intervals,
    settle_district,
    start_ledger,
)
from tests.known_bugs import mark_known_bug

UNREFUNDED_RESTITUTION = mark_known_bug("journal/bugs/bug-exchange-signed-after-final-day.md")
UNDATED_LATE_ENERGY = mark_known_bug("journal/bugs/bug-late-energy-refunds-other-site.md")

ENERGY_KINDS = (
    LineKind.TRADE,
    LineKind.DEVIATION,
    LineKind.CORRECTION,
    LineKind.FEEDER_LOSS,
    LineKind.RESTITUTION,
)
LOADS_WH = (100_000, 100_001)


def settle_days(district, readings, rulings=(), ruling_index=1):
    """Each day's run starts as early as it can, or else at its deadline."""
    ledger = start_ledger(district)
    ledger.add_readings(readings)
    record_intervals(ledger, district, ruling_index)
    record_intervals(ledger, district, ruling_index + 1, rulings=rulings)
    record_intervals(ledger, district)
    ledger.finish_runs()
    return ledger


@UNREFUNDED_RESTITUTION
@pytest.mark.parametrize("liable_site", [0, 2])
@pytest.mark.parametrize("ruling_index", [70, HORIZON - 1])
def test_backdated_exchange_refunds_the_restitution_for_its_energy(ruling_index, liable_site):
    """Site 0's gateway repeats its last value from interval 40 on. The record follows the final run."""
    district = District(0, day_count=2, load_range_wh=LOADS_WH, error_fraction=0)
    district.prices[:], district.true_wh[0] = 200_000, [[100_000], [0]]
    district.update_flows()
    expected, new_readings = settle_district(district), district.sign_readings(0)[40:]
    new_meter, district.gains[0, 0, 40:] = district.describe_meter(0, 40 * INTERVAL_MS), 0
    ledger = start_ledger(district)
    ledger.add_readings(district.sign_all_readings())
    record_intervals(ledger, district, ruling_index)
    record_intervals(
        ledger, district, ruling_index + 1, rulings=[GapRuling(1, Verdict.SITE_LIABLE, liable_site)]
    )
    record_intervals(ledger, district, HORIZON + 10)
    ledger.finish_runs()
    assert ledger.sum_lines(LineKind.RESTITUTION)[liable_site] >= (ruling_index - 41) * 20_000_000
    days = open_days.remove_meter(
        ledger.days, 0, START_MS + HORIZON * INTERVAL_MS, new_meter.opening_registers_wh
    )
    ledger.days = open_days.install_meter(days, new_meter)
    ledger.add_readings({district.meter_count: new_readings})
    record_intervals(ledger, district, HORIZON + 11, rulings=[GapRuling(1, Verdict.DISMISSED)])
    record_intervals(ledger, district)
    ledger.finish_runs()
    amounts_micros = [item.sum_lines(*ENERGY_KINDS)[: district.grid] for item in (ledger, expected)]
    assert amounts_micros[0] == pytest.approx(amounts_micros[1], abs=1_000_000)
    assert ledger.days.history.balancing_micros == pytest.approx(0, abs=1_000_000)


def join_site(ledger, district, site, start):
    """Return its index in `ledger`, which follows the grid connection's."""
    old, joiner = district.network, district.grid + 1
    rows = np.r_[:joiner, site]
    ledger.network = replace(old, site_nodes=old.site_nodes[rows], connections_w=old.connections_w[rows])
    meter = district.describe_meter(site, start * INTERVAL_MS)._replace(site=joiner)
    ledger.days = open_days.install_meter(ledger.days, meter)
    return joiner


def settle_late_join(district, start, rulings=(), ruling_index=1, leaver=None, day_count=1):
    """Site 5 draws from interval `start` on, and joins once `day_count` days are final."""
    site, readings = 5, district.sign_all_readings()
    others = [meter for meter in range(district.meter_count) if meter != site]
    ledger = Ledger(district.network, [district.describe_meter(meter) for meter in others])
    ledger.add_readings({index: readings[meter] for index, meter in enumerate(others)})
    if leaver is not None:
        ledger.days = open_days.remove_meter(ledger.days, leaver, START_MS + HORIZON * INTERVAL_MS, None)
    record_intervals(ledger, district, ruling_index)
    record_intervals(ledger, district, ruling_index + 1, rulings=rulings)
    record_intervals(ledger, district, day_count * HORIZON + 10)
    ledger.finish_runs()
    record_intervals(ledger, district)
    join_site(ledger, district, site, start)
    ledger.add_readings({len(others): readings[site][start:]})
    ledger.finish_runs()
    return ledger


def create_joiner_district(start, energy_wh):
    district = District(0, day_count=2, load_range_wh=LOADS_WH, error_fraction=0)
    district.prices[:] = 200_000
    district.rows_wh[5] = district.true_wh[5] = 0
    district.true_wh[5, 0, start:] = energy_wh
    district.network.connections_w[5, 0] = 0, 8 * energy_wh
    district.rows_wh[-1] = -district.rows_wh[:-1].sum(0)
    district.update_flows()
    return district


@pytest.mark.parametrize(
    ("start", "energy_wh"),
    [
        (0, 2_000),
        (20, 2_000),
        pytest.param(70, 2_000, marks=UNREFUNDED_RESTITUTION),
        pytest.param(70, 30_000, marks=UNREFUNDED_RESTITUTION),
        (90, 2_000),
    ],
)
def test_backdated_join_leaves_a_thief_the_cost_of_its_theft(start, energy_wh):
    """The joiner's energy is part of the steady error, of the restitution, or of neither."""
    district = create_joiner_district(start, energy_wh)
    district.gains[1, 0, 60:84] = 0.5
    ledger = settle_late_join(district, start, [GapRuling(2, Verdict.SITE_LIABLE, 1)], 85)
    stolen_micros = 200 * (district.true_wh - district.metered_wh)[1, 0].sum()
    assert ledger.sum_lines(LineKind.RESTITUTION)[1] == pytest.approx(stolen_micros, rel=0.01)


def create_uneven_district(seed):
    """Site 5 has a random load in random hours of the first day. Also return a start at or before them."""
    generator = np.random.default_rng(seed)
    first, max_wh = int(generator.integers(20, 94)), int(generator.choice([1_500, 3_000, 30_000]))
    end = int(generator.choice([generator.integers(first + 1, HORIZON), HORIZON]))
    district = create_joiner_district(0, 0)
    district.true_wh[5, 0, first:end] = generator.integers(max_wh // 2, max_wh, end - first)
    district.network.connections_w[5, 0] = 0, 4 * max_wh
    district.update_flows()
    return district, int(generator.integers(first + 1))


@pytest.mark.parametrize("seed", range(12))
def test_backdated_join_refunds_no_restitution_for_energy_outside_its_gap(seed):
    district, start = create_uneven_district(seed)
    district.true_wh[5, 0, :42] = 0
    district.update_flows()
    district.gains[1, 0, 24:40] = 0.5
    ledger = settle_late_join(district, start, [GapRuling(2, Verdict.SITE_LIABLE, 1)], 41)
    stolen_micros = 200 * (district.true_wh - district.metered_wh)[1, 0].sum()
    assert ledger.sum_lines(LineKind.RESTITUTION)[1] == pytest.approx(stolen_micros, rel=0.01)


@pytest.mark.parametrize("seed", range(12))
def test_late_energy_refunds_the_pool_no_more_than_it_has_paid_while_a_gap_is_in_doubt(seed):
    district, start = create_uneven_district(seed)
    district.gains[1, 0, 60 + 3 * seed : 102] = 0.5
    ledger = settle_late_join(district, start, [GapRuling(2, Verdict.SITE_LIABLE, 1)], HORIZON + 8)
    assert ledger.sum_lines(LineKind.FEEDER_LOSS).min() > -10_000


@pytest.mark.parametrize("seed", range(2, 6))
def test_backdated_joiners_supply_before_a_doubt_lowers_no_restitution(seed):
    """The joiner's energy is within the meters' errors, and ends hours before the theft."""
    district, start = create_joiner_district(0, 0), 8 * seed
    district.true_wh[5, 0, start + 4 : 64] = -district.generator.integers(2_000, 4_000, 60 - start)
    district.network.connections_w[5, 0] = 16_000
    district.update_flows()
    district.gains[1, 0, HORIZON:102] = 0.5
    ledger = settle_late_join(district, start, [GapRuling(2, Verdict.SITE_LIABLE, 1)], HORIZON + 8)
    stolen_micros = 200 * (district.true_wh - district.metered_wh)[1, 0].sum()
    assert ledger.sum_lines(LineKind.RESTITUTION)[1] > 0.99 * stolen_micros


@pytest.mark.parametrize(("start", "energy_wh"), [(0, 2_000), (92, 2_000), (92, 30_000)])
@pytest.mark.parametrize("theft_start", [90, HORIZON])
def test_backdated_join_refunds_the_neighbours_while_its_feeder_has_a_case(theft_start, start, energy_wh):
    """The theft is in doubt when the join's late energy is billed."""
    district = create_joiner_district(start, energy_wh)
    district.gains[1, 0, theft_start:102] = 0.5
    ledger = settle_late_join(district, start, [GapRuling(2, Verdict.SITE_LIABLE, 1)], HORIZON + 8)
    stolen_micros = 200 * (district.true_wh - district.metered_wh)[1, 0].sum()
    # Until the ruling, the balance's steady error still has up to 2 kWh of the joiner in each interval.
    error_micros = 9 * 200 * 2_000
    if (theft_start, start) == (90, 0):
        # The suspense account also takes what the connection could carry in the 6 intervals of the doubt.
        error_micros += 6 * 200 * 4_000
    assert ledger.sum_lines(LineKind.RESTITUTION)[1] == pytest.approx(stolen_micros, abs=error_micros)
    assert np.abs(ledger.sum_lines(LineKind.FEEDER_LOSS)).max() < error_micros


@UNDATED_LATE_ENERGY
@pytest.mark.parametrize("theft_start", [90, HORIZON])
def test_join_during_a_theft_removes_the_joiner_from_the_steady_error(theft_start):
    district = create_joiner_district(0, 2_000)
    district.gains[1, 0, theft_start:102] = 0.5
    ledger = settle_late_join(district, 0, [GapRuling(2, Verdict.SITE_LIABLE, 1)], HORIZON + 8)
    stolen_micros = 200 * (district.true_wh - district.metered_wh)[1, 0].sum()
    assert ledger.sum_lines(LineKind.RESTITUTION)[1] == pytest.approx(stolen_micros, rel=0.01)


@UNDATED_LATE_ENERGY
def test_late_energy_of_the_second_day_refunds_no_site_that_drew_only_in_the_first():
    district = District(0, day_count=3, load_range_wh=LOADS_WH, error_fraction=0)
    district.prices[:] = 200_000
    district.rows_wh[5] = district.true_wh[5] = 0
    district.true_wh[5, 0, HORIZON:] = 1_000
    district.rows_wh[1, :, HORIZON:] = district.true_wh[1, :, HORIZON:] = 0
    district.rows_wh[-1] = -district.rows_wh[:-1].sum(0)
    district.update_flows()
    assert np.abs(settle_late_join(district, 0, day_count=2).sum_lines(LineKind.FEEDER_LOSS)).max() < 100_000


def test_backdated_join_refunds_by_the_weights_of_a_day_from_before_the_upgrade(monkeypatch):
    """Site 1 doubles its draw on the second day. Rules 4 kept no weights by market."""
    monkeypatch.setattr(final_run, "EnergySpan", lambda *fields: EnergySpan(*fields[:3]))
    district = create_joiner_district(0, 1_000)
    district.rows_wh[1, 0, HORIZON:] = district.true_wh[1, 0, HORIZON:] = 200_000
    district.rows_wh[-1] = -district.rows_wh[:-1].sum(0)
    district.update_flows()
    assert np.abs(settle_late_join(district, 0).sum_lines(LineKind.FEEDER_LOSS)).max() < 100_000


def test_backdated_join_refunds_a_site_that_has_left():
    district = create_joiner_district(0, 1_000)
    district.rows_wh[1, :, HORIZON:] = district.true_wh[1, :, HORIZON:] = 0
    district.rows_wh[-1] = -district.rows_wh[:-1].sum(0)
    district.update_flows()
    assert np.abs(settle_late_join(district, 0, leaver=1).sum_lines(LineKind.FEEDER_LOSS)).max() < 100_000


@pytest.mark.parametrize("seed", range(12))
def test_gap_across_the_end_of_a_day_bills_each_interval_its_own_energy(seed):
    """The site leaves its rows for a part of the gap, before midnight, after it, or across it."""
    district = District(seed, 6, 2, 1 + seed % 2, 3, load_range_wh=LOADS_WH, error_fraction=0)
    generator, site = district.generator, seed % 4
    first, end = (
        int(generator.integers(60, 94)),
        int(generator.integers(106, 130)) + HORIZON * (seed % 5 == 4),
    )
    start = int(generator.integers(first, HORIZON) if seed % 3 == 0 else generator.integers(HORIZON, end - 6))
    district.true_wh[site, 0, start : start + 6] += 100_000 if seed % 4 else -35_000
    district.update_flows()
    expected = settle_district(district)
    ledger = settle_days(
        district, district.sign_all_readings(outages=[(site, range(15 * first + 1, 15 * end))])
    )
    assert ledger.findings == []
    assert np.array_equal(ledger.sum_billed_wh(), expected.sum_billed_wh())
    assert np.abs(ledger.stack_energies() - expected.stack_energies()).max() <= 100
    assert ledger.sum_lines() == pytest.approx(expected.sum_lines(), abs=100_000)


@pytest.mark.parametrize("silent_site", [0, 2], ids=["liable", "neighbour"])
@pytest.mark.parametrize("end", [95, 102, 105, 120, 220])
@pytest.mark.parametrize("missed_minutes", [range(0), range(15 * 95 + 1, 15 * 97)], ids=["alone", "two gaps"])
def test_liable_site_pays_once_for_energy_that_is_reported_after_the_ruling(end, silent_site, missed_minutes):
    district = District(end, day_count=3, load_range_wh=LOADS_WH, error_fraction=0)
    district.prices[:] = 200_000
    district.true_wh[silent_site, 0, 80:92] += 75_000
    district.update_flows()
    expected = settle_district(district)
    district.gains[0, 0, 4:12] = 0.5
    readings = district.sign_all_readings(
        outages=[(silent_site, range(15 * 80 + 1, 15 * end)), (2 - silent_site, missed_minutes)]
    )
    ledger = settle_days(district, readings, [GapRuling(1, Verdict.SITE_LIABLE, 0)], 93)
    assert ledger.sum_lines(*ENERGY_KINDS) == pytest.approx(expected.sum_lines(*ENERGY_KINDS), abs=1000)
    suspense = ledger.days.history.suspense
    assert not suspense.balances_micros.any() and suspense.carried_rulings == ()


@pytest.mark.parametrize("has_queue", [False, True])
@pytest.mark.parametrize(
    ("start", "final_day_count", "silent_day_count"),
    [(0, 1, 0), (50, 1, 0), (95, 1, 0), (30, 2, 0), (0, 1, 1), (0, 2, 1), (50, 1, 2)],
)
def test_join_that_names_a_final_day_refunds_the_neighbours_and_opens_no_case(
    start, final_day_count, silent_day_count, has_queue
):
    """The joiner draws under 1% of its feeder's energy, which opens no case before the approval."""
    district = District(start, day_count=3 + silent_day_count, load_range_wh=LOADS_WH, error_fraction=0)
    site, approval = 5, final_day_count * HORIZON + 10
    delivery = approval + silent_day_count * HORIZON
    district.rows_wh[site] = district.true_wh[site] = 0
    district.true_wh[site, 0, start:] = 1_000
    district.network.connections_w[site, 0] = 0, 8_000
    # Each neighbour's share of the pools changes from one day to the next.
    is_busy = (np.arange(site)[:, None] // 2 + np.arange(district.interval_count) // HORIZON) % 2 == 0
    for energy_wh in (district.rows_wh, district.true_wh):
        energy_wh[:site, 0] += energy_wh[:site, 0] * is_busy // 2
    district.rows_wh[-1] = -district.rows_wh[:-1].sum(0)
    district.update_flows()
    expected, readings = settle_district(district), district.sign_all_readings()
    others = [meter for meter in range(district.meter_count) if meter != site]
    ledger = Ledger(district.network, [district.describe_meter(meter) for meter in others])
    ledger.add_readings({index: readings[meter] for index, meter in enumerate(others)})
    record_intervals(ledger, district, approval)
    ledger.finish_runs()
    record_intervals(ledger, district)
    joiner = join_site(ledger, district, site, start)
    while ledger.days.run or ledger.days.first_open_interval < FIRST_INTERVAL + delivery - 10:
        ledger.advance_run()
    ledger.add_readings({len(others): readings[site][start if has_queue else delivery :]})
    ledger.finish_runs()
    assert ledger.findings == []
    assert np.array_equal(ledger.sum_billed_wh()[joiner], expected.sum_billed_wh()[site])
    cost_micros = ledger.sum_lines(*ENERGY_KINDS)[joiner]
    assert cost_micros == pytest.approx(expected.sum_lines(*ENERGY_KINDS)[site], rel=0.01)
    assert abs(ledger.sum_lines(LineKind.FEEDER_LOSS).sum()) < 0.01 * cost_micros
    assert np.abs(ledger.sum_lines(LineKind.FEEDER_LOSS)).max() < 0.01 * cost_micros


@mark_known_bug("two silent meters share their balance's residual by their slack")
def test_silent_neighbour_gets_none_of_the_excess_in_a_gap_across_the_end_of_a_day():
    district = District(0, day_count=2, load_range_wh=LOADS_WH, error_fraction=0)
    district.true_wh[0, 0, 96:102] += 100_000
    district.update_flows()
    readings = district.sign_all_readings(outages=[(site, range(15 * 72 + 1, 15 * 110)) for site in (0, 2)])
    expected_micros = settle_district(district).sum_lines()
    assert settle_days(district, readings).sum_lines() == pytest.approx(expected_micros, abs=100_000)


def test_silent_neighbour_that_moves_its_own_draw_has_the_same_readings():
    """So no rule can give each of two silent meters its own energy in both districts."""
    districts = [District(0, day_count=2, load_range_wh=LOADS_WH, error_fraction=0) for _ in range(2)]
    for district, moved_wh in zip(districts, (0, 50_000), strict=True):
        district.true_wh[[0, 2], 0] = 100_000
        district.true_wh[0, 0, 96:102] += 100_000 - moved_wh
        district.true_wh[0, 0, 80:86] += moved_wh
        district.true_wh[2, 0, 96:102] += moved_wh
        district.true_wh[2, 0, 80:86] -= moved_wh
        district.update_flows()
    outages = [(site, range(15 * 72 + 1, 15 * 110)) for site in (0, 2)]
    first, second = (district.sign_all_readings(outages=outages) for district in districts)
    assert all(np.array_equal(first[meter], second[meter]) for meter in range(districts[0].meter_count))
