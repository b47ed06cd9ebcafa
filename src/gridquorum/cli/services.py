"""What the long-running commands share: logs, signals and exit codes."""

import datetime
import json
import logging
from collections.abc import Coroutine
from enum import StrEnum
from pathlib import Path
from typing import Annotated, Any

import typer

INPUT_ERROR_EXIT_CODE = 2
# A failure at run time. Unlike an invalid file, it may be gone after a restart.
FAILURE_EXIT_CODE = 1
# A fork, or another broken invariant. A restart could sign or follow the wrong side.
SAFETY_EXIT_CODE = 3


class LogFormat(StrEnum):
    TEXT = "text"
    JSON = "json"


ConfigPath = Annotated[Path, typer.Argument(metavar="CONFIG", help="The TOML config file.")]
LogFormatOption = Annotated[LogFormat, typer.Option(help="json writes one object per line.")]

_STANDARD_ATTRIBUTES = frozenset(vars(logging.makeLogRecord({}))) | {"message", "asctime"}


class JsonFormatter(logging.Formatter):
    """The `extra` values of a record become keys."""

    def format(self, record: logging.LogRecord) -> str:
        time = datetime.datetime.fromtimestamp(record.created, datetime.UTC)
        fields = {
            "time": time.isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "logger": record.name,
            "message": record.getMessage(),
            **{key: value for key, value in vars(record).items() if key not in _STANDARD_ATTRIBUTES},
        }
        if record.exc_info:
            fields["exception"] = self.formatException(record.exc_info)
        return json.dumps(fields, default=str)


def configure_logging(log_format: LogFormat) -> None:
    handler = logging.StreamHandler()
    text_formatter = logging.Formatter("%(asctime)s %(levelname)s %(message)s")
    handler.setFormatter(JsonFormatter() if log_format is LogFormat.JSON else text_formatter)
    logging.basicConfig(level=logging.INFO, handlers=[handler])


def _find_branch_error(error: Exception | None) -> Exception | None:
    """Task groups wrap their tasks' errors."""
    from gridquorum.protocol.errors import BlocksDiscardedError, SafetyError

    if isinstance(error, ExceptionGroup):
        return next(filter(None, map(_find_branch_error, error.exceptions)), None)
    return error if isinstance(error, SafetyError | BlocksDiscardedError) else None


def run_service(service: Coroutine[Any, Any, None], log_format: LogFormat) -> None:
    """Run `service` until SIGTERM or SIGINT cancels it. Its errors go to the log, in the log's format."""
    import asyncio
    import signal

    import uvloop

    from gridquorum.health.systemd import feed_watchdog
    from gridquorum.protocol.errors import InputError, SafetyError, ServiceError

    async def run_until_signal() -> None:
        loop, forks = asyncio.get_running_loop(), list[Exception]()
        task, watchdog = asyncio.create_task(service), asyncio.create_task(feed_watchdog())

        def handle_exception(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
            """A fork or a recovery shows in a connection's callback, whose errors asyncio only logs."""
            if error := _find_branch_error(context.get("exception")):
                forks.append(error)
                task.cancel()
            else:
                loop.default_exception_handler(context)

        loop.set_exception_handler(handle_exception)
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            loop.add_signal_handler(signal_number, task.cancel)
        await asyncio.wait([task])
        watchdog.cancel()
        if forks:
            raise forks[0]
        if not task.cancelled():
            task.result()

    configure_logging(log_format)
    logger = logging.getLogger("gridquorum")
    try:
        uvloop.run(run_until_signal())
    except Exception as raised:
        error = _find_branch_error(raised) or raised
        is_expected = isinstance(error, InputError | ServiceError)
        logger.error("%s", error, exc_info=not is_expected)
        exit_code = INPUT_ERROR_EXIT_CODE if isinstance(error, InputError) else FAILURE_EXIT_CODE
        raise typer.Exit(SAFETY_EXIT_CODE if isinstance(error, SafetyError) else exit_code) from error
    logger.info("stopped on request")
