"""What an agent keeps when a recovery has discarded blocks that it has seen."""

import pytest

from gridquorum.protocol.errors import BlocksDiscardedError
from gridquorum.site.live.service import _follow_recovery
from tests.deployment.test_live_faults import OVERRIDE
from tests.deployment.test_live_site import get_current, run_with_site, send, send_forecast, setup

__all__ = ["setup"]


def test_forecast_and_override_outlast_the_discarded_blocks(setup):
    def send_inputs(site):
        send_forecast(site)
        send(site, "override", **OVERRIDE)
        return [get_current(site, device) for device in ("freezer", "lights")]

    expected = run_with_site(setup, send_inputs)
    assert expected[0][0] == "override"
    with pytest.raises(BlocksDiscardedError), _follow_recovery(setup):
        raise BlocksDiscardedError(1)
    assert (
        run_with_site(setup, lambda site: [get_current(site, item) for item in ("freezer", "lights")])
        == expected
    )
