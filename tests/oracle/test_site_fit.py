"""The fit's own numerical error must not count as a row's deviation."""

import numpy as np
import pytest

from gridquorum.site import specification as spec
from tests.oracle.model import PlanInputs
from tests.oracle.site_fit import MAX_DEVIATION_KW, fit_site
from tests.scenario.builders import build_scenario

LIMIT_KW = 43_000


@pytest.mark.parametrize("excess_kw", [0, 0.005])
def test_priced_fit_of_a_large_grid_connection_measures_only_the_excess(tmp_path, excess_kw):
    scenario, grid = build_scenario(tmp_path), spec.Grid(LIMIT_KW, LIMIT_KW, 0.2, 0.05)
    limits = spec.ConnectionLimits(LIMIT_KW, LIMIT_KW)
    site = spec.SiteSpecification("grid", electricity=limits, devices=(grid,))
    for seed in range(60):
        random, row_kw = np.random.default_rng(seed), np.zeros((2, 96))
        row_kw[0] = -random.uniform(0, LIMIT_KW / 2, 96).round(3)
        row_kw[0, 0] = -LIMIT_KW - excess_kw
        inputs = PlanInputs(
            scenario.start_interval, previous_kw={"grid": row_kw + random.normal(0, 0.01, (2, 96))}
        )
        fit = fit_site(site, scenario.forecast, inputs, row_kw, np.full((2, 96), 0.2))
        assert fit.deviation_kw == pytest.approx(excess_kw, abs=MAX_DEVIATION_KW), seed
