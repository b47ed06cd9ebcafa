"""What an agent's health shows of an input that it has refused."""

import pytest

from gridquorum.protocol.errors import InputError
from gridquorum.site.live.messages import InputKind
from tests.deployment.test_derived_forecasts import load_site
from tests.deployment.test_live_site import run_with_site, send_forecast
from tests.known_bugs import mark_known_bug


@mark_known_bug("journal/bugs/bug-refused-input-leaves-status-healthy.md")
def test_refused_forecast_is_a_problem(root):
    def check(site):
        send_forecast(site)
        earlier_codes = site.get_status().problems.keys()
        with pytest.raises(InputError):
            site.accept_input(InputKind.FORECAST, "test", b"timestamp,base\nyesterday,1\n")
        assert site.get_status().problems.keys() - earlier_codes

    run_with_site(load_site(root), check)
