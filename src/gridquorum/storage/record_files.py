"""Files that hold one encoded record: a genesis, or the proof of a height."""

from pathlib import Path
from typing import Final, TypeVar

from gridquorum.protocol.encoding import Record, decode
from gridquorum.protocol.errors import DecodeError, InputError

# A genesis of 40,000 sites has 12 MB.
MAX_FILE_SIZE: Final = 64 << 20

RecordT = TypeVar("RecordT", bound=Record)


def read_record_file(path: Path, expected_type: type[RecordT]) -> RecordT:
    try:
        with path.open("rb") as file:
            data = file.read(MAX_FILE_SIZE + 1)
        if len(data) > MAX_FILE_SIZE:
            raise InputError(f"{path}: the file exceeds the limit of {MAX_FILE_SIZE >> 20} MB")
        return decode(data, expected_type)
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error
    except DecodeError as error:
        raise InputError(f"{path}: not a {expected_type.__name__.lower()} file: {error}") from error
