"""Reads a TOML file into a Struct."""

import re
from pathlib import Path

import tomli

from gridquorum.config.text_files import quote_cell, read_text
from gridquorum.config.validation import StructT, convert_document
from gridquorum.protocol.errors import InputError

MAX_TOML_FILE_MIB = 64

_SYNTAX_ERROR_LINE = re.compile(r"\(at line (\d+),")


def read_toml(path: Path, struct_type: type[StructT]) -> StructT:
    text = read_text(path, MAX_TOML_FILE_MIB, errors="strict")
    try:
        # Unlike Python 3.11's tomllib, tomli is compiled and limits the depth of keys.
        document = tomli.loads(text)
    except ValueError as error:
        raise InputError(f"{path}: invalid TOML: {error}{_quote_line(text, str(error))}") from error
    except RecursionError:
        raise InputError(f"{path}: arrays or tables are nested too deeply") from None
    if not document:
        raise InputError(f"{path}: the file is empty")
    return convert_document(str(path), document, struct_type)


def _quote_line(text: str, message: str) -> str:
    """Quote the offending line, which makes characters such as a no-break space visible."""
    match = _SYNTAX_ERROR_LINE.search(message)
    return ": " + quote_cell(text.split("\n")[int(match.group(1)) - 1]) if match else ""
