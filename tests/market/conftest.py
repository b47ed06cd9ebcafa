import pytest
from msgspec.structs import replace

from gridquorum.site import agent_core
from gridquorum.site.tariff import create_tariff


@pytest.fixture
def disable_grid_offer(monkeypatch):
    """The grid connection signs no tariff, so it is held at its row while silent, as any supplier is."""
    monkeypatch.setattr(agent_core, "create_tariff", lambda *_: None)


@pytest.fixture
def sign_plain_tariffs(monkeypatch):
    """As a program does that leaves `Tariff.is_offer` at its default."""

    def create_plain_tariff(*arguments):
        return (tariff := create_tariff(*arguments)) and replace(tariff, is_offer=False)

    monkeypatch.setattr(agent_core, "create_tariff", create_plain_tariff)


@pytest.fixture(params=["offer", "held"])
def vary_grid_offer(request):
    if request.param == "held":
        request.getfixturevalue("disable_grid_offer")
