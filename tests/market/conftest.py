import pytest
from msgspec.structs import replace

from gridquorum.site import agent_core
from gridquorum.site.tariff import create_tariff


@pytest.fixture
def disable_grid_offer(monkeypatch):
    """A silent grid connection is then held at its row, as any supplier without an offer is."""

    def create_plain_tariff(*arguments):
        return (tariff := create_tariff(*arguments)) and replace(tariff, is_offer=False)

    monkeypatch.setattr(agent_core, "create_tariff", create_plain_tariff)


@pytest.fixture(params=["offer", "held"])
def vary_grid_offer(request):
    if request.param == "held":
        request.getfixturevalue("disable_grid_offer")
