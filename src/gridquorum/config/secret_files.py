"""Passwords and tokens: one per file, readable by its owner alone."""

from pathlib import Path

from gridquorum.config.key_files import check_private_file
from gridquorum.config.text_files import read_text
from gridquorum.protocol.errors import InputError


def read_secret(path: Path) -> str:
    secret = read_text(path, max_size_mib=1, errors="strict").strip("\r\n")
    check_private_file(path)
    if not secret:
        raise InputError(f"{path}: the file is empty")
    return secret
