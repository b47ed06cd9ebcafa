"""Prepares a validator for this release, while the earlier one may still run on its data directory."""

import sys
from contextlib import closing, suppress
from pathlib import Path
from typing import Final

import msgspec

from gridquorum.config.durable_files import PRIVATE_MODE, check_directory_owner, replace_file
from gridquorum.config.installation import Installation, inspect_earlier_installation, inspect_installation
from gridquorum.config.versioned_files import encode_versioned_file, read_versioned_file
from gridquorum.kernels import load_kernels
from gridquorum.protocol.blocks import Block
from gridquorum.protocol.errors import InputError, ServiceError
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.rules import FIRST_RULES_VERSION, RULES_VERSION, describe_rules
from gridquorum.storage.disk import FileDisk
from gridquorum.storage.inspection import LedgerReader, MissingBlock
from gridquorum.storage.snapshots import list_snapshot_heights, read_state
from gridquorum.validator.execution import restore_checkpoint
from gridquorum.validator.upgrades.earlier_release import EarlierRelease

_FILE_NAME: Final = "upgrade.json"
_KIND: Final = "upgrade"


class PreparedUpgrade(msgspec.Struct, frozen=True):
    """Both releases read it, so its fields are permanent."""

    earlier: Installation
    later: Installation
    # Whether the earlier release has started the later one, whose files it may be unable to read.
    has_switched: bool = False


def read_prepared_upgrade(data_directory: Path) -> PreparedUpgrade | None:
    path = data_directory / _FILE_NAME
    try:
        return read_versioned_file(path, _KIND).decode_content(PreparedUpgrade) if path.exists() else None
    except InputError as error:
        raise InputError(
            f"{error}; if it is damaged, remove the file and repeat `validator upgrade`"
        ) from error


def write_prepared_upgrade(data_directory: Path, upgrade: PreparedUpgrade) -> None:
    replace_file(data_directory / _FILE_NAME, encode_versioned_file(_KIND, upgrade), PRIVATE_MODE)


def open_earlier_release(data_directory: Path, genesis: Genesis) -> EarlierRelease | None:
    """Return None if no upgrade to this release was prepared, or if the earlier one is no longer there."""
    upgrade = read_prepared_upgrade(data_directory)
    if upgrade and upgrade.later.rules_version == RULES_VERSION:
        with suppress(InputError):
            return EarlierRelease(
                inspect_earlier_installation(Path(upgrade.earlier.python).parents[1]), genesis
            )
    return None


def prepare_upgrade(data_directory: Path, genesis: Genesis, earlier_directory: Path) -> int | None:
    """Rehearse the migration, and record both installations. Return its height; None if it is done."""
    earlier = inspect_earlier_installation(earlier_directory)
    check_directory_owner(data_directory)
    height = _rehearse_migration(data_directory, genesis, earlier)
    if height is not None:
        load_kernels(data_directory)
        write_prepared_upgrade(
            data_directory, PreparedUpgrade(earlier, inspect_installation(Path(sys.prefix)))
        )
    return height


def _rehearse_migration(data_directory: Path, genesis: Genesis, installation: Installation) -> int | None:
    district = genesis.fingerprint
    with closing(FileDisk(data_directory, is_owner=False)) as disk:
        # Before the log, which in a live directory only grows.
        states = {height: read_state(disk, district, height) for height in list_snapshot_heights(disk)}
        reader = LedgerReader(disk, district)

        def read_block(height: int) -> Block:
            if isinstance(stored := reader.read_block(height), MissingBlock):
                raise ServiceError(f"{data_directory}: cannot read height {height}: {stored.cause}")
            return stored.block

        if reader.height:
            if (version := read_block(reader.height).header.rules_version) >= RULES_VERSION:
                return None
            if version != installation.rules_version:
                raise InputError(
                    f"{data_directory}: the ledger has {describe_rules(version)}, but --from is release "
                    f"{installation.name}; pass the release that the validator runs"
                )
        # An approved upgrade names the next rules version. Only the first rules end without an approval.
        if installation.rules_version not in (FIRST_RULES_VERSION, RULES_VERSION - 1):
            raise InputError(
                f"{data_directory}: release {installation.name} upgrades only to "
                f"{describe_rules(installation.rules_version + 1)}; upgrade the district to that first"
            )
        start = max(
            (height for height, data in states.items() if data and height <= reader.height), default=0
        )
        with closing(EarlierRelease(installation, genesis)) as earlier:
            if state_bytes := states.get(start):
                restore_checkpoint(genesis, header := read_block(start).header, state_bytes)
                earlier.add_snapshot(header, state_bytes)
            for height in range(start + 1, reader.height + 1):
                if not earlier.can_execute((block := read_block(height)).header):
                    raise InputError(f"{data_directory}: first upgrade it to release {installation.name}")
                earlier.execute_block(block, height - 1)
            if reader.height > start:
                earlier.migrate_result(block)
    return reader.height
