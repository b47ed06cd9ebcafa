"""A running validator whose writes fail stops with one message, and comes back once they succeed."""

import resource
from contextlib import ExitStack

import pytest

from tests.deployment import founders
from tests.deployment.founders import run_command
from tests.deployment.processes import TIMEOUT_S, Service, wait_until

pytestmark = pytest.mark.district


def test_validator_stops_when_its_files_cannot_grow(tmp_path):
    founders.create_cards(tmp_path)
    founders.create_genesis(tmp_path)
    validators = [Service("validator", tmp_path / f"validator-{index}") for index in range(4)]
    # Without a bidder the first solve would time out, and no validator would be healthy after that.
    grid = Service("site", tmp_path / "grid")
    with ExitStack() as stack:
        stack.callback(grid.kill)
        run_command("site", "init", grid.config)
        grid.start()
        for validator in validators:
            stack.callback(validator.kill)
            run_command("validator", "init", validator.config)
            validator.start()
        for validator in validators:
            run_command("validator", "status", validator.config, "--wait", TIMEOUT_S)

        # The reading below needs a block. The text log stays below the limit.
        victim, log_path = validators[3], tmp_path / "validator-3" / "log"
        wait_until(lambda: any(record.get("solve") for record in victim.read_log()))
        max_file_size = log_path.stat().st_size + 2048
        resource.prlimit(victim.process.pid, resource.RLIMIT_FSIZE, (max_file_size, max_file_size))
        assert "Saved at height" in founders.sign_reading(tmp_path, "M-check", 1, "--submit")
        assert victim.process.wait(TIMEOUT_S) == 1
        last_record = victim.read_log()[-1]
        assert (last_record["level"], "exception" in last_record) == ("error", False)
        assert "cannot write" in last_record["message"]
        assert "File too large" in last_record["message"]

        # A boot starts its log segment in this file. /dev/null accepts writes, and fails fdatasync.
        spare_path = next(log_path.parent.rglob("manifest")).with_name("spare-0")
        for device, message in (("/dev/full", "the disk is full; free space"), ("/dev/null", "cannot sync")):
            spare_path.unlink(missing_ok=True)
            spare_path.symlink_to(device)
            victim.start()
            assert victim.process.wait(TIMEOUT_S) == 1
            assert message in victim.read_log()[-1]["message"]
        spare_path.unlink()

        victim.start()
        run_command("validator", "status", victim.config, "--wait", TIMEOUT_S)
        assert not any("rejoin" in record["message"] for record in victim.read_log())
