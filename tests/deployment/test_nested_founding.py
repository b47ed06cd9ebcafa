"""Founders nest their feeders in the charter, and a site names a feeder for its heat."""

import shutil

import pytest

from gridquorum.config.genesis_file import read_genesis_file
from gridquorum.protocol.members import Members
from tests.deployment import founders
from tests.deployment.founders import create_genesis, run_command

HEAT_DEVICES = 'id = "laundry"\nfeeder = "feeder-1"\nheat_feeder = "pipe"\nheat = { max_draw_kw = 50 }\n'


def add_feeder(root, name):
    meter_card = founders.create_meter(root, f"M-{name}", "--heat-kw", 100)
    run_command("card", "feeder", root / name, "--name", name, "--meter-card", meter_card)
    shutil.copy(root / name / f"{name}.feeder.card", root / "cards")


def found_again(root, parents, exit_code=0):
    (root / "genesis.json").unlink()
    with (root / "charter.toml").open("a") as file:
        for name, parent in parents.items():
            file.write(f'[[feeders]]\nid = "{name}"\n' + (f'parent = "{parent}"\n' if parent else ""))
    return create_genesis(root, exit_code=exit_code)


def test_genesis_has_the_tree_and_the_heat_feeder(root):
    for name in ("ring", "pipe"):
        add_feeder(root, name)
    founders.create_site(root, "laundry", HEAT_DEVICES, "--heat-kw", 100)
    shutil.copy(root / "laundry" / "laundry.site.card", root / "cards")
    found_again(root, {"feeder-1": "ring", "ring": None})
    members = Members(read_genesis_file(root / "genesis.json"))
    assert members.feeder_parents == [2, None, None]
    assert list(map(members.get_site_feeders, members.sites)) == [(0, 0), (None, None), (0, 1)]
    text = run_command("genesis", "show", root / "genesis.json")
    assert "feeder feeder-1, heat feeder pipe" in text
    assert "; parent ring" in text


@pytest.mark.parametrize(
    ("parents", "expected"),
    [
        ({"feeder-1": "ring"}, "feeder 'feeder-1': its `parent` 'ring' is not among the listed feeders"),
        ({"feeder-1": "ring", "ring": "feeder-1"}, "feeder 'feeder-1': its parents form a cycle"),
        ({"feeder-1": "ring", "ring": None}, "the charter's feeder 'ring' has no card"),
    ],
)
def test_charter_without_a_tree_is_refused(root, parents, expected):
    assert expected in found_again(root, parents, exit_code=2)
