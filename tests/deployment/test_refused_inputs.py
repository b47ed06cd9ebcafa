"""What an agent's health shows of an input that it has refused."""

import pytest

from gridquorum.protocol.errors import InputError
from gridquorum.site.live.messages import InputKind
from gridquorum.site.live.site import REFUSAL_PROBLEM_MS
from tests.deployment.test_derived_forecasts import load_site
from tests.deployment.test_live_site import run_with_site, send_forecast


@pytest.mark.parametrize("kind", InputKind)
def test_refused_input_is_a_problem_and_only_a_forecast_stays_one(root, kind):
    def check(site):
        site._clock.get_monotonic_ms = lambda: 0
        send_forecast(site)
        assert "input_refused" not in site.get_status().problems
        with pytest.raises(InputError):
            site.accept_input(kind, "test", b"timestamp,base\nyesterday,1\n")
        site._clock.get_monotonic_ms = lambda: REFUSAL_PROBLEM_MS - 1
        assert kind in site.get_status().problems["input_refused"]
        site._clock.get_monotonic_ms = lambda: REFUSAL_PROBLEM_MS
        assert ("input_refused" in site.get_status().problems) == (kind is InputKind.FORECAST)
        send_forecast(site)
        assert "input_refused" not in site.get_status().problems

    run_with_site(load_site(root), check)
