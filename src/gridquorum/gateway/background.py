"""A gateway on a thread of its own, for a program whose main thread has other work."""

import asyncio
import contextlib
import threading
from concurrent.futures import Future

from gridquorum.gateway.follower import Follower
from gridquorum.gateway.server import Binding, run_gateway


class BackgroundGateway:
    """Is listening once it is created, and cannot outlive the process."""

    def __init__(self, follower: Follower, token: str, binding: Binding) -> None:
        self._listening: Future[Binding] = Future()
        self._stop_request: Future[None] = Future()
        self._thread = threading.Thread(
            target=asyncio.run, args=(self._serve(follower, token, binding),), daemon=True
        )
        self._thread.start()
        self.binding = self._listening.result()

    def wait(self) -> None:
        self._thread.join()

    def close(self) -> None:
        if not self._stop_request.done():
            self._stop_request.set_result(None)
        self.wait()

    async def _serve(self, follower: Follower, token: str, binding: Binding) -> None:
        task = asyncio.create_task(run_gateway(follower, token, binding, self._listening.set_result))
        asyncio.wrap_future(self._stop_request).add_done_callback(lambda _: task.cancel())
        try:
            with contextlib.suppress(asyncio.CancelledError):
                await task
        except Exception as error:
            if self._listening.done():
                raise
            self._listening.set_exception(error)
