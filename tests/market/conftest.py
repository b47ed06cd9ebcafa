import pytest

from gridquorum.site import tariff


@pytest.fixture
def disable_grid_offer(monkeypatch):
    """A silent grid connection is then held at its row, as one that has just withdrawn its offer is."""
    monkeypatch.setattr(tariff, "_is_offer", lambda *_: False)


@pytest.fixture(params=["offer", "held"])
def vary_grid_offer(request):
    if request.param == "held":
        request.getfixturevalue("disable_grid_offer")
