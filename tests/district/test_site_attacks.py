import pytest

from gridquorum.simulation.events import SiteAttack
from gridquorum.simulation.site_attacks import ADVERSARY_BY_MODE
from tests.district.support import FULL, District, Size

pytestmark = pytest.mark.district

RULE_BY_MODE = {"out_of_bounds": "out_of_bounds", "equivocate": "equivocation", "oscillate": "non_convex"}


@pytest.mark.parametrize(
    "size",
    [
        pytest.param(Size(len(ADVERSARY_BY_MODE) + 2, 4), id="small"),
        pytest.param(FULL, id="full", marks=pytest.mark.many_cores),
    ],
)
def test_every_bid_attack_at_once_stops_no_solve(tmp_path, size):
    district = District(tmp_path, size)
    # From the energy centre downwards, with two sites per mode at full size.
    site_ids = [site.id for site in district.scenario.sites[-2::-1]]
    count, attackers = (2 if size == FULL else 1), {}
    for index, mode in enumerate(ADVERSARY_BY_MODE):
        attackers[mode] = tuple(site_ids[index * count : (index + 1) * count])
        district.add_events(SiteAttack(attackers[mode], mode, at_solve=2, at_round=1))

    result = district.run("--solves", 3)

    assert result.returncode == 0, result.stdout + result.stderr
    report = district.read_json("report.json")
    assert [solve["outcome"] for solve in report["solves"]] == ["published"] * 3
    assert report["replicas_identical"]
    flags = {(flag["site_id"], flag["rule"]) for flag in report["flags"]}
    assert flags >= {(site_id, rule) for mode, rule in RULE_BY_MODE.items() for site_id in attackers[mode]}
    assert {site_id for site_id, _ in flags} <= {site_id for group in attackers.values() for site_id in group}
