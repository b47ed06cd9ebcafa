"""Runs a validator of release 0.2.0 with this release's `upgrade_watcher.py`; see `early_switch.py`.

It runs in the earlier installation, whose modules it and that watcher import. The arguments are the later
release's interpreter, and those of `gridquorum`.
"""

import os
import runpy
import sys
import traceback
from importlib.util import module_from_spec, spec_from_file_location
from pathlib import Path
from typing import Any, NoReturn


def _run_validator() -> None:
    from gridquorum.validator.hosting import service

    spec: Any = spec_from_file_location("later_watcher", Path(__file__).with_name("upgrade_watcher.py"))
    spec.loader.exec_module(module := module_from_spec(spec))

    def create_watcher(*arguments: Any) -> Any:
        watcher = module.UpgradeWatcher(*arguments)
        # A validator that switched because it was left behind has no block to serve.
        if watcher._get_upgrade() is None:
            raise module.SwitchDue
        return watcher

    vars(service).update(
        UpgradeWatcher=create_watcher, SwitchDue=module.SwitchDue, has_switched=lambda _: False
    )
    runpy.run_module("gridquorum", run_name="__main__", alter_sys=True)


def main() -> NoReturn:
    """A failure of the earlier release must not keep the later one from starting."""
    later_python = sys.argv.pop(1)
    try:
        _run_validator()
    except SystemExit as error:
        if not error.code:
            raise
    except Exception:
        traceback.print_exc()
    os.execv(later_python, [later_python, "-I", "-m", "gridquorum", *sys.argv[1:]])


if __name__ == "__main__":
    main()
