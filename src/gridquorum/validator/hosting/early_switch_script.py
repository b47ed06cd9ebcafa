"""Runs a validator of release 0.2.0 with this release's `upgrade_watcher.py`; see `early_switch.py`.

It runs in the earlier installation, whose modules it and that watcher import. The arguments are the later
release's interpreter, and those of `gridquorum`.
"""

import asyncio
import os
import runpy
import signal
import sys
import traceback
from importlib.util import module_from_spec, spec_from_file_location
from pathlib import Path
from typing import Any, NoReturn


def _run_validator() -> None:
    from gridquorum.validator.hosting import service

    spec: Any = spec_from_file_location("later_watcher", Path(__file__).with_name("upgrade_watcher.py"))
    spec.loader.exec_module(module := module_from_spec(spec))

    run_service = service.ValidatorService.run

    async def serve_block(validator: Any) -> None:
        # A validator that switched because it was left behind has no block to serve.
        if validator.process.upgrades._get_upgrade() is None:
            # `execv` would discard a signal that arrived while the data directory was opened.
            await asyncio.sleep(module.POLL_S)
            raise module.SwitchDue
        await run_service(validator)

    vars(service).update(
        UpgradeWatcher=module.UpgradeWatcher,
        SwitchDue=module.SwitchDue,
        ValidatorService=type("ValidatorService", (service.ValidatorService,), {"run": serve_block}),
        has_switched=lambda _: False,
    )
    runpy.run_module("gridquorum", run_name="__main__", alter_sys=True)


def main() -> NoReturn:
    """A failure of the earlier release must not keep the later one from starting."""
    later_python = sys.argv.pop(1)
    try:
        _run_validator()
    except SystemExit as error:
        if not error.code or error.code == 128 + signal.SIGINT:
            raise
    except Exception:
        traceback.print_exc()
    os.execv(later_python, [later_python, "-I", "-m", "gridquorum", *sys.argv[1:]])


if __name__ == "__main__":
    main()
