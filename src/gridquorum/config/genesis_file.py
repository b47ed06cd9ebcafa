"""The genesis file, and the short fingerprint by which founders compare it."""

import base64
import re
from pathlib import Path
from typing import Final

from gridquorum.config.durable_files import PUBLIC_MODE, replace_file
from gridquorum.config.versioned_files import encode_versioned_file, read_versioned_file
from gridquorum.protocol.errors import DecodeError, InputError
from gridquorum.protocol.feeder_parents import load_parents
from gridquorum.protocol.founding_limits import load_limits
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.stored_parameters import load_parameters

GENESIS_FILE_NAME: Final = "genesis.json"
# Whoever assembles the genesis could search for two with one fingerprint. 160 bits make that 2^80 hashes.
SHORT_FINGERPRINT_SIZE: Final = 20
_KIND: Final = "genesis"


def format_fingerprint(data: bytes) -> str:
    """Abbreviate a district's fingerprint or a public key to eight groups of four characters."""
    return "-".join(re.findall("....", base64.b32encode(data[:SHORT_FINGERPRINT_SIZE]).decode()))


def matches_fingerprint(data: bytes, text: str) -> bool:
    return _normalize(text) == _normalize(format_fingerprint(data))


def write_genesis_file(path: Path, genesis: Genesis) -> None:
    replace_file(path, encode_versioned_file(_KIND, genesis), PUBLIC_MODE)


def read_genesis_file(path: Path, expected_fingerprint: str | None = None) -> Genesis:
    """`expected_fingerprint` is a short one, in any letter case and with any separators."""
    genesis = read_versioned_file(path, _KIND).decode_content(Genesis)
    try:
        load_parameters(genesis.stored_parameters)
        load_limits(genesis)
        load_parents(genesis)
    except DecodeError as error:
        raise InputError(f"{path}: the genesis is damaged ({error}); restore a copy") from error
    fingerprint = format_fingerprint(genesis.fingerprint)
    if expected_fingerprint is not None and not matches_fingerprint(
        genesis.fingerprint, expected_fingerprint
    ):
        raise InputError(
            f"{path}: the fingerprint is {fingerprint}, not {expected_fingerprint}; "
            "get the genesis file that the founders agreed on"
        )
    return genesis


def _normalize(fingerprint: str) -> str:
    return "".join(filter(str.isalnum, fingerprint.upper()))
