"""Whatever a file holds, loading either succeeds or raises InputError."""

import contextlib
import datetime
import random

import tomli_w

from gridquorum.protocol.errors import InputError
from tests.scenario.builders import (
    BATTERY,
    FREEZER,
    GENERATOR,
    NIGHT_LOAD,
    build_document,
    build_rows,
    build_scenario,
    format_rows,
)

CASE_COUNT = 300
FRAGMENTS = [
    b"",
    b"\0",
    b"\x1f",
    b"\xff",
    b'"',
    b",",
    b";",
    b"\n",
    b"\r",
    b".",
    b"-",
    b"%",
    b"9999",
    b"e400",
    b"[",
    b"=",
]
VALUES = [0, -1, 1e300, 2**70, True, "", "\0", "timestamp", "base_load", [], [1], [[]], {}, {"type": []}]
VALUES += [datetime.time(1), datetime.date(1, 1, 1), datetime.datetime.max.replace(tzinfo=datetime.UTC)]


def build_full_document():
    document = build_document([dict(device) for device in (BATTERY, FREEZER, GENERATOR, NIGHT_LOAD)])
    document["events"] = [
        {"type": "validator_fault", "mode": "censor", "at_minute": 1, "validators": [0], "sites": ["plant"]}
    ]
    return document


def iterate_slots(container):
    for key in list(container) if isinstance(container, dict) else range(len(container)):
        yield container, key
        if isinstance(container[key], dict | list):
            yield from iterate_slots(container[key])


def test_damaged_bytes(tmp_path):
    rng = random.Random(1)
    originals = [tomli_w.dumps(build_full_document()).encode(), format_rows(build_rows()).encode()]
    for case in range(CASE_COUNT):
        files = list(originals)
        data = files[case % 2]
        index = rng.randrange(min(len(data), 1500))
        files[case % 2] = data[:index] + rng.choice(FRAGMENTS) + data[index + rng.randrange(5) :]
        with contextlib.suppress(InputError):
            build_scenario(tmp_path, *files)


def test_value_of_another_type(tmp_path):
    rng = random.Random(1)
    for _ in range(CASE_COUNT):
        document = build_full_document()
        container, key = rng.choice(list(iterate_slots(document)))
        container[key] = rng.choice(VALUES)
        with contextlib.suppress(InputError):
            build_scenario(tmp_path, document)
