"""The manual's steps after the validators have accepted a loss of blocks."""

import json
from contextlib import ExitStack

import pytest

from tests.deployment import founders
from tests.deployment.founders import run_command
from tests.deployment.processes import TIMEOUT_S, Service, wait_until
from tests.deployment.test_live_membership import PARAMETERS, apply_change, get_height, read
from tests.deployment.test_live_successors import lose_disk, wait_for_health


def get_site_status(site):
    return json.loads(run_command("site", "status", site.config, "--json", "--wait", TIMEOUT_S))


@pytest.mark.district
def test_site_bids_again_after_an_accepted_loss(tmp_path):
    founders.create_cards(root := tmp_path, parameters=PARAMETERS)
    founders.create_genesis(root)
    validators = [Service("validator", root / f"validator-{index}") for index in range(4)]
    grid = Service("site", root / "grid")
    with ExitStack() as stack:
        for service in (grid, *validators):
            stack.callback(service.kill)
        for validator in validators:
            run_command("validator", "init", validator.config)
            validator.start()
        run_command("site", "init", grid.config)
        grid.start()
        wait_until(lambda: get_site_status(grid)["solve"])
        # That opens another solve.
        apply_change(root, "leave", "--site", "cold-store")
        lost_solve = wait_until(lambda: (solve := get_site_status(grid)["solve"]) > 1 and solve)
        grid.stop()

        for validator in validators:
            validator.kill()
        for validator in validators:
            lose_disk(validator)
            validator.start()
        for validator in validators:
            wait_until(lambda validator=validator: "loss_possible" in str(validator.read_log()))
        for path in (root / "grid" / "state").glob("solve-*"):
            path.unlink()
        run_command("site", "init", grid.config)
        grid.start()
        for validator in validators:
            (validator.config.parent / "data" / "accept-loss").touch()
        for validator in validators:
            wait_for_health(validator)

        # A validator answers no read before its first block.
        wait_until(lambda: get_height(validators[0]))
        summary, rows = wait_until(lambda: read(root, "read_schedule"))
        assert summary.solve <= lost_solve
        assert rows[[card.site_id for card in read(root, "read_members").sites].index("grid")].round > 0
        wait_until(lambda: get_site_status(grid)["solve"] == read(root, "read_schedule").summary.solve)
