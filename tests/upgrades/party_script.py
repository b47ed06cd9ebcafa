"""Runs under any release, to share one interpreter between many commands or agents."""

import asyncio
import json
import logging
import sys
from pathlib import Path

from gridquorum.config.process_settings import prepare_environment


def run_commands(commands):
    from gridquorum.cli.main import app

    for arguments in commands:
        if exit_code := app(arguments, standalone_mode=False):
            sys.exit(exit_code)


async def run_agents(config_paths):
    from gridquorum.network import SystemClock
    from gridquorum.site.live.config import load_site_setup
    from gridquorum.site.live.service import run_site

    logging.basicConfig(level=logging.WARNING)
    await asyncio.gather(*(run_site(load_site_setup(Path(path)), SystemClock()) for path in config_paths))


if __name__ == "__main__":
    prepare_environment()
    if sys.argv[1] == "commands":
        run_commands(json.load(sys.stdin))
    else:
        asyncio.run(run_agents(sys.argv[2:]))
