"""Runs a service's file operations on one thread, so that a sync never delays an answer to a round."""

import asyncio
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, TypeVar

T = TypeVar("T")


class DiskThread:
    """Operations run in order. After a failure each later one fails too, so none is durable without it."""

    def __init__(self) -> None:
        self._executor = ThreadPoolExecutor(1, "disk")
        self._error: Exception | None = None

    def start_operation(self, operation: Callable[..., T], *arguments: Any) -> Future[T]:
        return self._executor.submit(self._run_operation, operation, arguments)

    async def run_operation(self, operation: Callable[..., T], *arguments: Any) -> T:
        return await asyncio.shield(asyncio.wrap_future(self.start_operation(operation, *arguments)))

    async def wait_until_saved(self) -> None:
        """Return after all earlier operations."""
        await self.run_operation(lambda: None)

    def close(self) -> None:
        """Block until all operations have ended."""
        self._executor.shutdown()

    def _run_operation(self, operation: Callable[..., T], arguments: tuple[Any, ...]) -> T:
        if self._error is not None:
            raise self._error
        try:
            return operation(*arguments)
        except Exception as error:
            self._error = error
            raise
