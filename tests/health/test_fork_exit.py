import asyncio

import pytest
import typer

from gridquorum.cli import services
from gridquorum.local_io.tasks import run_tasks
from gridquorum.protocol.errors import BlocksDiscardedError, SafetyError


def raise_error(error):
    raise error


async def follow_ledger(error):
    asyncio.get_running_loop().call_soon(raise_error, error)
    await asyncio.sleep(60)


async def read_in_task_groups(error):
    async with asyncio.TaskGroup(), asyncio.TaskGroup():
        raise_error(error)


@pytest.mark.parametrize(
    ("error", "exit_code"),
    [(SafetyError("two different headers are finalized at height 7"), 3), (BlocksDiscardedError(8), 1)],
    ids=["fork", "recovery"],
)
@pytest.mark.parametrize(
    "create_service",
    [follow_ledger, lambda error: run_tasks([follow_ledger(error)]), read_in_task_groups],
    ids=["gateway", "site", "gateway_read"],
)
def test_other_branch_in_a_callback_ends_the_service_with_its_own_exit_code(
    create_service, error, exit_code, monkeypatch, caplog
):
    monkeypatch.setattr(services, "configure_logging", lambda log_format: None)
    with pytest.raises(typer.Exit) as raised:
        services.run_service(create_service(error), services.LogFormat.TEXT)
    assert raised.value.exit_code == exit_code
    assert "height 7" in caplog.text
