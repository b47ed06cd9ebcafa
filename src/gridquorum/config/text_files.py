"""Reads a user's input file into text."""

from pathlib import Path
from typing import Literal

import webencodings

from gridquorum.protocol.errors import InputError

MAX_QUOTED_LENGTH = 40


def read_text(path: Path, max_size_mib: int, errors: Literal["strict", "replace"]) -> str:
    """Return the file's text: UTF-8, or the encoding that its byte-order mark declares."""
    try:
        if path.is_dir():
            raise InputError(f"{path}: is a directory; expected a file")
        if not path.is_file():
            raise InputError(f"{path}: {'not a regular file' if path.exists() else 'no such file'}")
        size_mib = path.stat().st_size / 2**20
        if size_mib > max_size_mib:
            raise InputError(f"{path}: the file has {size_mib:,.1f} MiB; the limit is {max_size_mib} MiB")
        return webencodings.decode(path.read_bytes(), "utf-8", errors)[0]
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        line_number = error.object.count(b"\n", 0, error.start) + 1
        raise InputError(f"{path}, line {line_number}: invalid UTF-8; save the file as UTF-8") from error


def quote_cell(cell: str) -> str:
    return repr(cell if len(cell) <= MAX_QUOTED_LENGTH else cell[:MAX_QUOTED_LENGTH] + "...")
