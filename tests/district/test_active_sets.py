import pytest

from gridquorum.simulation.events import SiteSilent, ValidatorFault
from tests.district import support
from tests.district.support import District, Size, list_outcomes

pytestmark = pytest.mark.district

SITE_COUNT = 48
# The command has no option for this parameter, and a district above its default would take minutes.
LAUNCHER_SOURCE = """
from functools import partial
from gridquorum.cli.main import app
from gridquorum.simulation.launcher import fleet
fleet.MarketParameters = partial(fleet.MarketParameters, active_set_min_site_count=0)
app()
"""


def test_sites_that_are_rarely_asked_follow_their_rows_while_a_relay_fails(tmp_path, monkeypatch):
    monkeypatch.setattr(support, "COMMAND", (*support.COMMAND[:2], LAUNCHER_SOURCE))
    district = District(tmp_path, Size(SITE_COUNT, 4))
    district.add_events(
        ValidatorFault(at_solve=2, at_round=2, mode="pause", count=1),
        SiteSilent(at_solve=3, at_round=1, sites=(district.scenario.sites[-1].id,)),
    )

    report = district.simulate("--solves", 3)

    assert list_outcomes(report) == [("roll", "published")] * 3
    for solve in report["solves"][1:]:
        assert solve["submission_count"] < 0.7 * SITE_COUNT * solve["round_count"]
    assert [solve["held_site_count"] for solve in report["solves"]][:2] == [0, 0]
    assert {type(solve["is_certified"]) for solve in report["solves"]} == {bool}
