"""A replica as a real process, which misses a recovery and the revocation of its key."""

import asyncio
import shutil
from contextlib import ExitStack, closing, suppress

import pytest

from gridquorum import network
from gridquorum.client import ReadError
from gridquorum.client.verifying_reader import REPLICA
from gridquorum.config.genesis_file import read_genesis_file
from gridquorum.config.key_files import read_key_file
from gridquorum.replica.ledger import ReplicaLedger
from gridquorum.replica.read_server import ReadServer
from gridquorum.storage.disk import FileDisk
from tests.deployment import founders
from tests.deployment.founders import run_command
from tests.deployment.processes import TIMEOUT_S, Service, wait_until
from tests.deployment.test_live_health import OffsetService
from tests.deployment.test_live_membership import PARAMETERS, apply_change, get_fingerprint, read
from tests.deployment.test_live_successors import get_health, get_problems, restart_without_disks
from tests.replica.test_replica import create_reader


async def is_read_from_replica(root, port, height):
    with create_reader(root, "grid/owner.key", port) as reader, suppress(ReadError):
        return (await reader.read_header(height)).validator == REPLICA
    return False


class UncheckedLedger(ReplicaLedger):
    has_current_members = True


async def is_read_from_isolated_replica(root, height, ledger_type=UncheckedLedger):
    """It serves the replica's directory, and hears no validator. The default ledger ignores that."""
    genesis, key = read_genesis_file(root / "genesis.json"), read_key_file(root / "auditor/auditor.key")
    with closing(FileDisk(root / "replica")) as disk:
        server = ReadServer(ledger_type(genesis, disk, root / "replica"))
        with closing(
            await network.listen("127.0.0.1", 0, key, genesis.fingerprint, server.authorize)
        ) as listener:
            return await is_read_from_replica(root, listener.port, height)


def discard_all_blocks(validators):
    restart_without_disks(validators)
    for validator in validators:
        wait_until(lambda item=validator: "not accepted" in get_problems(item).get("loss_possible", ""))
        run_command("validator", "recover", validator.config, "--height", 0)
    wait_until(lambda: all(get_health(validator).is_voting for validator in validators))


@pytest.mark.district
def test_reader_accepts_no_discarded_block_and_no_revoked_replica(tmp_path):
    founders.create_cards(root := tmp_path, parameters=PARAMETERS)
    founders.create_genesis(root)
    validators = [Service("validator", root / f"validator-{index}") for index in range(4)]
    grid, (port,) = Service("site", root / "grid"), founders.find_free_ports(1)
    (config := root / "auditor/auditor.toml").write_text('genesis = "../genesis.json"\nkey = "auditor.key"\n')
    arguments = ["replica", config, "--data-directory", root / "replica", "--host", "127.0.0.1"]
    replica = OffsetService(root / "auditor", "replica", [*arguments, "--port", str(port)])
    with ExitStack() as stack:
        for service in (*validators, grid, replica):
            stack.callback(service.kill)
        for service in (*validators, grid):
            run_command(service.config.stem, "init", service.config)
            service.start()
        replica.start()
        wait_until(lambda: asyncio.run(is_read_from_replica(root, port, 1)) and read(root, "read_schedule"))
        height = read(root, "read_header").context.height
        wait_until(lambda: asyncio.run(is_read_from_replica(root, port, height)))
        for service in (grid, replica):
            service.kill()
        assert asyncio.run(is_read_from_isolated_replica(root, height))
        assert not asyncio.run(is_read_from_isolated_replica(root, height, ReplicaLedger))

        discard_all_blocks(validators)
        assert not asyncio.run(is_read_from_isolated_replica(root, height))
        replica.start()
        assert replica.process.wait(TIMEOUT_S) == 1
        assert "discarded this replica's blocks from height 1 on" in replica.read_log()[-1]["message"]

        shutil.rmtree(root / "replica")
        replica.start()
        wait_until(lambda: asyncio.run(is_read_from_replica(root, port, 1)))
        assert not any("damaged" in line["message"] for line in replica.read_log())
        apply_change(root, "revoke", "--revoked-key", get_fingerprint(root / "auditor/auditor.key"))
        assert replica.process.wait(TIMEOUT_S) == 1
        assert "refuse this replica's key" in replica.read_log()[-1]["message"]
        assert not asyncio.run(is_read_from_isolated_replica(root, 1))
