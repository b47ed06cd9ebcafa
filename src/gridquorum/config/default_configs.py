"""The config that `gridquorum card` writes beside a party's keys, so that a founding needs no editor."""

import json
from pathlib import Path
from typing import Final

from gridquorum.config.durable_files import PUBLIC_MODE, create_file
from gridquorum.config.genesis_file import GENESIS_FILE_NAME
from gridquorum.config.key_files import KeyRole

VALIDATOR_SETTINGS: Final = f'tls_key = "{KeyRole.TLS.file_name}"\ndata_directory = "data"\n'
METER_SETTINGS: Final = "\n[http]\n"


def format_site_settings(directory: Path, devices_path: Path, timezone: str) -> str:
    """A device file inside `directory` gets a relative path, so that the directory can be moved."""
    directory, devices_path = directory.resolve(), devices_path.resolve()
    if devices_path.is_relative_to(directory):
        devices_path = devices_path.relative_to(directory)
    # A JSON string is a TOML basic string.
    devices = json.dumps(str(devices_path), ensure_ascii=False)
    return (
        f'devices = {devices}\ntimezone = "{timezone}"\nstate_directory = "state"\n'
        '\n[files]\ndirectory = "exchange"\n'
    )


def write_default_config(path: Path, role: KeyRole, settings: str) -> bool:
    """Return False, and change nothing, if `path` exists."""
    text = f'genesis = "{GENESIS_FILE_NAME}"\nkey = "{role.file_name}"\n{settings}'
    try:
        create_file(path, text.encode(), PUBLIC_MODE)
    except FileExistsError:
        return False
    return True
