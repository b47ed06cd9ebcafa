"""Passwords and tokens: one per file, readable by its owner alone."""

import secrets
from collections.abc import Callable
from pathlib import Path
from typing import Final

from gridquorum.config.durable_files import PRIVATE_MODE, create_file
from gridquorum.config.key_files import check_private_file
from gridquorum.config.text_files import read_text
from gridquorum.protocol.errors import InputError

MIN_TOKEN_LENGTH: Final = 16


def ensure_token(path: Path, generate_token: Callable[[], str] = secrets.token_urlsafe) -> str:
    """Return the file's bearer token, which is generated if there is no file."""
    if not path.exists():
        try:
            create_file(path, f"{generate_token()}\n".encode(), PRIVATE_MODE)
        except OSError as error:
            raise InputError(f"{path}: cannot write the token: {error.strerror}") from error
    token = read_secret(path)
    if len(token) < MIN_TOKEN_LENGTH or not all("!" <= character <= "~" for character in token):
        raise InputError(
            f"{path}: a token needs {MIN_TOKEN_LENGTH} or more ASCII characters and no spaces; "
            "remove the file to generate one"
        )
    return token


def read_secret(path: Path) -> str:
    """White space around it is ignored."""
    secret = read_text(path, max_size_mib=1, errors="strict").strip()
    check_private_file(path)
    if not secret:
        raise InputError(f"{path}: the file is empty")
    return secret
