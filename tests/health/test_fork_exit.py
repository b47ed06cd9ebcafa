import asyncio

import pytest
import typer

from gridquorum.cli import services
from gridquorum.local_io.tasks import run_tasks
from gridquorum.protocol.errors import SafetyError


def see_fork():
    raise SafetyError("two different headers are finalized at height 7")


async def follow_ledger():
    asyncio.get_running_loop().call_soon(see_fork)
    await asyncio.sleep(60)


async def read_in_task_groups():
    async with asyncio.TaskGroup(), asyncio.TaskGroup():
        see_fork()


@pytest.mark.parametrize(
    "create_service",
    [follow_ledger, lambda: run_tasks([follow_ledger()]), read_in_task_groups],
    ids=["gateway", "site", "gateway_read"],
)
def test_fork_in_a_callback_ends_the_service_with_its_own_exit_code(create_service, monkeypatch, caplog):
    monkeypatch.setattr(services, "configure_logging", lambda log_format: None)
    with pytest.raises(typer.Exit) as raised:
        services.run_service(create_service(), services.LogFormat.TEXT)
    assert raised.value.exit_code == 3
    assert "height 7" in caplog.text
