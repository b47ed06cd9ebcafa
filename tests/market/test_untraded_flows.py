"""A flow that no row contains, such as a departed site's draw or the losses, is corrected or reported."""

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.protocol.changes import Proposal, SiteExit
from gridquorum.protocol.encoding import decode_power_vector, encode_power_vector
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.units import ELECTRICITY, INTERVAL_MS
from gridquorum.simulation.events import LoadStep, SiteAttack
from gridquorum.simulation.scenario_feeders import FeederSpecification, FlowLimits
from gridquorum.site.specification import Generator
from tests.market.final_days import finalize_days
from tests.market.metered_district import create_scenario
from tests.market.plant_district import create_grid_site, create_load, create_site
from tests.market.test_corrections import list_corrections, run_until, sum_lines
from tests.promises.recorded_district import RecordedDistrict

OFFICE, PLANT, GRID = 1, 2, 3


def start_district(
    kind, limit_kw, plant_kw, has_departure, supply_limit_kw=2000, export_kw=3000, events=(), island_load_kw=0
):
    sites = [
        create_site("factory", create_load(600), electricity=(1000, 0)),
        create_site("office", create_load(400), electricity=(1000, 0)),
        create_site("plant", Generator("electricity", plant_kw, 0.3), electricity=(10, 1500)),
    ]
    limits = FlowLimits(limit_kw, supply_limit_kw)
    grid = create_grid_site(*((limit_kw, supply_limit_kw) if kind == "grid" else (3000, export_kw)))
    if island_load_kw:
        devices = create_load(island_load_kw), Generator("electricity", 1500, 0.2)
        grid = create_site("supplier", *devices, electricity=(200, 1500))
    district = RecordedDistrict(
        replace(
            create_scenario([1], feeder_loss_fraction=0.02, events=tuple(events)),
            sites=(*(replace(site, feeder="feeder") for site in sites), grid),
            feeders=(FeederSpecification("feeder", limits),) * (kind == "feeder"),
        )
    )
    run_until(district, 1)
    if has_departure:
        proposal = Proposal(SiteExit(OFFICE), district.time_ms + INTERVAL_MS)
        for keys in district.district.keys.validators[:3]:
            district.submit(sign_entry(proposal, keys.owner, district.district.genesis.fingerprint))
    return district


def run_two_intervals(*arguments):
    """Return the grid connection's bill for the second interval, and that interval's corrections."""
    district = run_until(start_district(*arguments), 15, spacing_s=30)
    old_count = len(list_corrections(district))
    ends = list_corrections(run_until(district, 30, spacing_s=10))[old_count:]
    district.run_until(33)
    return district.bills[1][1][GRID], ends


def run_district(kind, limit_kw, plant_kw, has_departure, supply_limit_kw=2000, export_kw=3000):
    """Return the import in the second interval, and the final failures of that interval's corrections."""
    bill, ends = run_two_intervals(kind, limit_kw, plant_kw, has_departure, supply_limit_kw, export_kw)
    import_kw = -4 * bill.metered_wh[ELECTRICITY] / 1000
    # Between two limits of 0, every rounding error is an excess.
    assert len(ends) < 15 or limit_kw == supply_limit_kw == 0
    return import_kw, [end.failure for end in ends if end.failure and not end.is_retried]


@pytest.mark.parametrize("supply_limit_kw", [0, 2000])
@pytest.mark.parametrize(
    ("kind", "limit_kw", "has_departure"),
    [
        ("grid", 500, True),
        ("grid", 200, True),
        ("grid", 5, False),
        ("grid", 0, False),
        ("feeder", 500, True),
        ("feeder", 200, True),
        ("feeder", 5, False),
        ("feeder", 0, False),
    ],
)
def test_limit_is_kept(kind, limit_kw, has_departure, supply_limit_kw):
    import_kw, failures = run_district(kind, limit_kw, 1500, has_departure, supply_limit_kw)
    assert import_kw == pytest.approx(limit_kw - 1, abs=1.5)
    assert failures == []


@pytest.mark.parametrize("kind", ["feeder", "grid"])
@pytest.mark.parametrize(
    ("limit_kw", "plant_kw", "has_departure"),
    [(500, 520, True), (200, 820, True), (200, 825, False), (0, 1010, False)],
)
def test_limit_out_of_reach_is_reported(kind, limit_kw, plant_kw, has_departure):
    import_kw, failures = run_district(kind, limit_kw, plant_kw, has_departure)
    assert import_kw > limit_kw + 5
    assert failures


@pytest.mark.parametrize("export_kw", [0, 100])
def test_reversed_feeder_keeps_its_limit_whatever_the_grid_s_export_limit(export_kw):
    import_kw, failures = run_district("feeder", 200, 1500, has_departure=True, export_kw=export_kw)
    assert import_kw == pytest.approx(199, abs=1.5)
    assert failures == []


@pytest.mark.parametrize("load_kw", [1, 100])
def test_feeder_reverses_as_far_as_an_island_takes_its_supply(load_kw):
    """The district has no grid connection, so nothing is shifted."""
    district = run_until(start_district("feeder", 200, 1500, True, island_load_kw=load_kw), 15, spacing_s=30)
    old_count = len(list_corrections(district))
    ends = list_corrections(run_until(district, 30, spacing_s=10))[old_count:]
    failures = [end.failure for end in ends if end.failure and not end.is_retried]
    assert len(ends) < 15 and {failure.feeder_name for failure in failures} == {"feeder"}
    # The departed site draws 400 kW, and the losses are about 34 kW. The island takes 96% of its load.
    assert failures[0].imbalance_w == pytest.approx(234_000 - 960 * load_kw, abs=2500)


def test_checker_accepts_the_shift_beside_a_reversed_feeder():
    district = run_until(start_district("feeder", 5, 1500, has_departure=False), 33, spacing_s=10)
    verdict = district.judge_schedules()
    assert verdict.counts["shifted corrections"] > 0
    assert verdict.violations == district.judge_accounts().violations == {}


def test_grid_contract_below_a_departed_site_s_draw_is_kept():
    assert run_district("grid", 200, 1500, has_departure=True)[0] <= 200


def test_shift_for_losses_leaves_no_drift_to_repay():
    district = start_district("grid", 5, 1500, has_departure=False)
    run_until(district, 33, spacing_s=10)
    assert district.bills[1][0].shift_w[ELECTRICITY] < -30_000
    assert abs(district.state.balancing.drift.accounts[ELECTRICITY].carried_qwh) < 5000
    assert not district.state.schedule.plan.shift_w[:, 1:].any()


def test_checker_accepts_a_correction_s_shift_only_for_a_threatened_contract():
    def reverse_shift(ledger):
        solve = next(solve for solve in ledger.solves.values() if solve.is_correction)
        solve.shift = encode_power_vector(-decode_power_vector(solve.shift))

    district = run_until(start_district("grid", 5, 1500, has_departure=False), 33, spacing_s=10)
    verdict = district.judge_schedules()
    assert verdict.counts["shifted corrections"] > 0
    assert verdict.violations == district.judge_accounts().violations == {}
    assert "changes the shift in force" in district.judge_schedules(reverse_shift).violations["corrected"][0]


def test_shift_is_returned_only_once_when_a_step_threatens_the_export_limit():
    step = LoadStep(("factory",), "electricity", -300, at_minute=16)
    district = start_district("grid", 0, 1500, has_departure=False, supply_limit_kw=0, events=[step])
    shifts_w = []
    for time_s in range(15 * 60, 17 * 60):
        district.run_until(time_s / 60)
        position = district.state.settlement.positions[district.time_ms // INTERVAL_MS]
        shifts_w.append(position.shift_w[ELECTRICITY])
    assert min(shifts_w) < -30_000
    # The losses are an import, whatever the step.
    assert max(shifts_w) < 5000


@pytest.mark.parametrize("delta_kw", [-40, -300])
def test_shift_for_an_import_does_not_raise_the_export_limit(delta_kw):
    step = LoadStep(("factory",), "electricity", delta_kw, at_minute=22)
    district = start_district("grid", 5, 1500, has_departure=False, supply_limit_kw=0, events=[step])
    run_until(district, 33, spacing_s=5)
    assert 4 * district.bills[1][1][GRID].metered_wh[ELECTRICITY] < 1000


def test_shift_for_a_departed_site_ends_with_its_draw():
    """The plant can cover the members' steps, but not the departed site's projected draw too."""
    events = [
        LoadStep((site,), "electricity", delta_kw, at_minute=at_minute)
        for site, delta_kw, at_minute in (("office", -400, 17), ("factory", 390, 17), ("plant", 100, 18))
    ]
    district = start_district("grid", 200, 1000, has_departure=True, events=events)
    run_until(run_until(district, 15, spacing_s=30), 33, spacing_s=10)
    assert -4 * district.bills[1][1][GRID].metered_wh[ELECTRICITY] == pytest.approx(199_000, abs=1500)


@pytest.mark.parametrize("export_kw", [0, 100, 3000])
def test_grid_connection_earns_its_import_price_beside_a_reversed_feeder(export_kw):
    bill, _ = run_two_intervals("feeder", 200, 1500, True, 2000, export_kw)
    # The import price is 0.2 per kWh, which is 200 micros per Wh.
    assert sum_lines(bill) == pytest.approx(200 * bill.metered_wh[ELECTRICITY], rel=0.02)


def run_false_reading(kind, is_billed, last_kw=0, factor=3):
    """Return the plant's supply in kW. The departed site's meter is dead, and the limit's reads high."""
    site, mode = ("grid", "meter_scale") if kind == "grid" else ("factory", "check_meter_scale")
    events = [
        LoadStep(("office",), "electricity", last_kw - 400, at_minute=10),
        SiteAttack((site,), mode, factor, at_minute=15.5, duration_seconds=12),
    ]
    district = start_district(kind, 700, 1500, has_departure=True, events=events)
    district.run_until(11)
    district.lost_keys.add(district.district.keys.sites[OFFICE].meter.public_key)
    if not is_billed:
        # This skips the day until the final bill.
        district.state.roster.members.unmetered_intervals[OFFICE] = district.time_ms // INTERVAL_MS + 1
    run_until(run_until(district, 15, spacing_s=60), 17)
    return -district.physics.compute_power_w()[PLANT, ELECTRICITY] / 1000


@pytest.mark.parametrize("kind", ["feeder", "grid"])
@pytest.mark.parametrize("is_billed", [False, True])
def test_departed_site_without_readings_confirms_no_false_flow(kind, is_billed):
    assert run_false_reading(kind, is_billed) < 1


@pytest.mark.parametrize("kind", ["feeder", "grid"])
@pytest.mark.parametrize(("last_kw", "factor"), [(300, 1), (300, 3), (700, 1), (700, 2)])
def test_departed_site_without_readings_is_relieved_up_to_its_last_power(kind, last_kw, factor):
    """The factory draws 600 kW of the limit's 700 kW. The relief also covers the interval's first 35 s."""
    excess_kw = 600 + last_kw - 700
    tolerance_kw = 0.08 * (600 + last_kw)
    assert (
        excess_kw <= run_false_reading(kind, True, last_kw, factor) <= (excess_kw + tolerance_kw) * 900 / 865
    )


@pytest.mark.parametrize("has_departure", [True, False])
def test_grid_connection_does_not_pay_for_a_site_s_brief_step(has_departure):
    events = [
        LoadStep(("office",), "electricity", -400 * has_departure, at_minute=15),
        LoadStep(("office",), "electricity", 500 + 400 * has_departure, at_minute=15.5, duration_seconds=12),
    ]
    district = start_district("grid", 200, 1500, has_departure, events=events)
    run_until(run_until(run_until(district, 15, spacing_s=60), 17), 33, spacing_s=60)
    final = finalize_days(district.state)
    energies_wh = np.array(final.list_energies_wh(GRID))
    assert energies_wh[1] > 0, "the relief has not exceeded the import"
    # The import price is 200 micros per Wh, and the export price 50.
    assert final.sum_lines(GRID) == pytest.approx(
        energies_wh @ np.where(energies_wh < 0, 200, 50), abs=200_000
    )


def test_mixed_reading_of_the_grid_s_meter_returns_no_shift():
    """The feeder's meter shows a second step while the grid's latest span straddles the first relief."""
    district = run_until(start_district("feeder", 200, 1500, has_departure=True), 15, spacing_s=60)
    old_count, time_s = len(list_corrections(district)), 900
    while len(list_corrections(district)) == old_count:
        district.run_until((time_s := time_s + 1) / 60)
    old_shift_w = district.state.schedule.plan.shift_w[ELECTRICITY, 0]
    district.add_event(LoadStep(("factory",), "electricity", 100, at_minute=(time_s + 1) / 60))
    for delay_s in range(1, 8):
        if delay_s == 4:
            district.delayed_keys.add(district.district.keys.sites[GRID].meter.public_key)
        district.run_until((time_s + delay_s) / 60)
    assert len(list_corrections(district)) > old_count + 1
    assert district.state.schedule.plan.shift_w[ELECTRICITY, 0] <= old_shift_w < -400_000


@pytest.mark.parametrize("kind", ["feeder", "grid"])
def test_checker_rejects_a_shift_beyond_the_untraded_flow(kind):
    def double_shift(ledger):
        solve = next(solve for solve in ledger.solves.values() if solve.is_correction)
        solve.shift = encode_power_vector(2 * decode_power_vector(solve.shift))

    district = run_until(start_district(kind, 5, 1500, has_departure=False), 2)
    assert "beyond the untraded flow" in district.judge_schedules(double_shift).violations["corrected"][0]


def test_feeder_limit_of_0_is_corrected_without_an_export():
    step = LoadStep(("factory",), "electricity", 150, at_minute=18)
    district = start_district("feeder", 0, 1500, has_departure=False, export_kw=0, events=[step])
    run_until(run_until(district, 15, spacing_s=60), 32, spacing_s=10)
    assert -4 * district.bills[1][1][GRID].metered_wh[ELECTRICITY] < 5000
