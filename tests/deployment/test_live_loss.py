"""The manual's steps after the validators have lost all blocks."""

import json
from contextlib import ExitStack

import pytest

from tests.deployment import founders
from tests.deployment.founders import run_command
from tests.deployment.processes import TIMEOUT_S, Service, is_listening, wait_until
from tests.deployment.test_live_health import OffsetService
from tests.deployment.test_live_membership import PARAMETERS, apply_change, read
from tests.deployment.test_live_successors import get_health, get_problems, restart_without_disks
from tests.deployment.test_meter_service import send_request


def get_site_status(site):
    return json.loads(run_command("site", "status", site.config, "--json", "--wait", TIMEOUT_S))


@pytest.mark.district
@pytest.mark.parametrize("is_agent_restarted", [False, True])
def test_site_bids_again_after_a_recovery_that_discards_its_rows(tmp_path, is_agent_restarted):
    founders.create_cards(root := tmp_path, parameters=PARAMETERS)
    founders.create_genesis(root)
    validators = [Service("validator", root / f"validator-{index}") for index in range(4)]
    grid = Service("site", root / "grid")
    port = str(founders.find_free_ports(1)[0])
    arguments = ["serve", root / "genesis.json", "--key", root / "auditor/auditor.key", "--port", port]
    gateway = OffsetService(root / "auditor", "gateway", arguments)
    with ExitStack() as stack:
        for service in (grid, gateway, *validators):
            stack.callback(service.kill)
        for validator in validators:
            run_command("validator", "init", validator.config)
            validator.start()
        run_command("site", "init", grid.config)
        grid.start()
        gateway.start()
        wait_until(lambda: get_site_status(grid)["solve"])
        # That opens another solve.
        apply_change(root, "leave", "--site", "cold-store")
        lost_solve = wait_until(lambda: (solve := get_site_status(grid)["solve"]) > 1 and solve)
        assert "Saved at height" in founders.sign_reading(root, "M-grid", 5, "--submit")
        wait_until(lambda: is_listening(int(port)))
        token = (root / "gateway.token").read_text().strip()
        wait_until(lambda: send_request(int(port), token, "v1/schedule")[0] == 200)
        if is_agent_restarted:
            grid.stop()

        restart_without_disks(validators)
        for validator in validators:
            wait_until(lambda validator=validator: "loss_possible" in get_problems(validator))
        if not is_agent_restarted:
            wait_until(lambda: "is final, but" in get_problems(validators[0])["loss_possible"])
        for validator in validators:
            wait_until(lambda validator=validator: "not accepted" in get_problems(validator)["loss_possible"])
            assert "Accepted height 0" in run_command("validator", "recover", validator.config, "--height", 0)
        wait_until(lambda: all(get_health(validator).is_voting for validator in validators))
        assert "nothing to recover" in run_command(
            "validator", "recover", validators[0].config, "--height", 0, exit_code=2
        )
        if is_agent_restarted:
            grid.start()
        for service in (grid, gateway):
            assert service.process.wait(TIMEOUT_S) == 1
            last_line = (service.config.parent / "log").read_text().splitlines()[-1]
            assert "recovered from height 0" in json.loads(last_line)["message"]
        # As its service manager does.
        grid.start()

        summary, rows = wait_until(lambda: read(root, "read_schedule"))
        assert summary.solve > lost_solve
        assert rows[[card.site_id for card in read(root, "read_members").sites].index("grid")].round > 0
        wait_until(lambda: get_site_status(grid)["solve"] == read(root, "read_schedule").summary.solve)
        assert "Saved at height" in founders.sign_reading(root, "M-grid", 6, "--submit")
        assert "Saved at height" in founders.sign_reading(root, "M-grid", 7, "--submit")
