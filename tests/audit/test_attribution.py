import numpy as np
import pytest

from gridquorum.audit.attribution import GainFits, describe_attribution
from gridquorum.audit.data_directory import audit_data_directory
from gridquorum.simulation.events import LoadStep, SiteAttack
from gridquorum.simulation.in_process import InProcessDistrict
from tests.audit.ledgers import seal_run, write_copy
from tests.market.metered_district import NOISE, MeteredDistrict, create_scenario

LOADS_KW = [2_000, 1_500, 800, 400, 200, 100]


@pytest.mark.parametrize(("meter", "gain", "name"), [(0, 1, None), (4, 0.75, "site-4"), (7, 1.1, None)])
def test_false_meter_inside_or_near_the_band_is_found_by_its_shape(meter, gain, name):
    topology = MeteredDistrict(create_scenario(LOADS_KW, **NOISE)).topology
    generator, parts = np.random.default_rng(0), [GainFits(), GainFits()]
    gains = generator.uniform(0.985, 1.015, 8) * np.where(np.arange(8) == meter, gain, 1)
    for interval in range(192):
        true_wh = 250 * np.array(LOADS_KW) * generator.uniform(0.2, 1.5, len(LOADS_KW))
        net_wh = np.zeros((8, 2), np.int64)
        net_wh[:, 0] = np.array([*true_wh, 0, 1.02 * true_wh.sum()]) * gains * generator.normal(1, 0.003, 8)
        parts[interval % 2].add_interval(topology, interval, net_wh, np.zeros(8, bool), {})
    parts[0].merge(parts[1])
    best_fits = [next(iter(attribution.gains.items())) for attribution in parts[0].list_attributions()]
    assert best_fits == ([] if gain == 1 else [(name, pytest.approx(gain, abs=0.03))])


def test_audit_attributes_a_case(tmp_path):
    step = LoadStep(sites=("site-0",), market="electricity", delta_kw=-1_500, at_minute=75)
    theft = SiteAttack(sites=("site-0",), mode="meter_scale", magnitude=0.75, at_minute=15)
    blocks = []
    scenario = create_scenario(LOADS_KW[:3], events=(theft, step), **NOISE)
    run = InProcessDistrict(
        scenario, reading_period_ms=900_000, on_block=lambda block, _: blocks.append(block)
    )
    run.run_until(136)
    ledger = seal_run(run, blocks)
    result = audit_data_directory(ledger.genesis, write_copy(tmp_path, ledger), [], 2, lambda _: None)
    (attribution,) = [item for item in result.findings.gain_fits.list_attributions() if item.series.case]
    assert attribution.gains == {"site-0": pytest.approx(0.75, abs=0.02)}
    assert "feeder 'feeder' fits the meter of site 'site-0' reading 7" in describe_attribution(attribution)
