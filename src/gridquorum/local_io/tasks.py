"""Runs a service's tasks, and ends all of them at the first error."""

import asyncio
import errno
from collections.abc import Coroutine, Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from gridquorum.protocol.errors import ServiceError


async def run_tasks(coroutines: Iterable[Coroutine[Any, Any, None]]) -> None:
    """Run until cancelled. An exception in a task or in a callback of the loop is raised here."""
    loop = asyncio.get_running_loop()
    failure: asyncio.Future[None] = loop.create_future()

    def handle_exception(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        if "exception" in context and "transport" not in context and not failure.done():
            failure.set_exception(context["exception"])
        else:
            loop.default_exception_handler(context)

    loop.set_exception_handler(handle_exception)
    try:
        async with asyncio.TaskGroup() as tasks:
            for coroutine in coroutines:
                tasks.create_task(coroutine)
            await failure
    except ExceptionGroup as group:
        error: Exception = group
        while isinstance(error, ExceptionGroup):
            error = error.exceptions[0]
        raise error from None


def report_error(message: str, error: BaseException) -> None:
    """Pass `error` to the loop's exception handler only once, although many may await one failed write."""
    if not vars(error).get("is_reported"):
        vars(error)["is_reported"] = True
        asyncio.get_running_loop().call_exception_handler({"message": message, "exception": error})


@contextmanager
def convert_disk_errors(state_directory: Path, unit_name: str) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        remedy = "check the disk's space and permissions"
        if error.errno == errno.EROFS:
            remedy = f"under the systemd unit, use a directory below /var/lib/{unit_name}"
        raise ServiceError(f"{error.filename or state_directory}: {error.strerror}; {remedy}") from error
