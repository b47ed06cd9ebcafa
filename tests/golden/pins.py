"""The pins of a rules version. They exist or not as a whole, and those of a released version are final."""

import json
import shutil
from pathlib import Path

from gridquorum.protocol.rules import RELEASE_BY_RULES_VERSION, RULES_VERSION
from tests.golden import encodings, ledgers, sources

DIRECTORY = Path(__file__).with_name("pins")
RULES_FILE_NAME, LEDGERS_FILE_NAME = "rules.json", "ledgers.msgpack.zst"
# A release leaves this archive.
RELEASE_PATH = Path(__file__).parents[1] / f"fixtures/{RELEASE_BY_RULES_VERSION[RULES_VERSION]}.tar.xz"


class PinError(Exception):
    pass


def compute_rule_pins(package=sources.PACKAGE):
    vectors = {f"encoding of {name}": value for name, value in encodings.compute_vectors().items()}
    return {"rules version": RULES_VERSION, **sources.hash_modules(package), **vectors}


def is_pinned():
    if RELEASE_PATH.exists() and not DIRECTORY.exists():
        raise PinError(f"rules version {RULES_VERSION} is released, but {DIRECTORY} is missing")
    return DIRECTORY.exists()


def list_changed_rules(package=sources.PACKAGE):
    pinned, actual = json.loads((DIRECTORY / RULES_FILE_NAME).read_text()), compute_rule_pins(package)
    return sorted(name for name in pinned.keys() | actual.keys() if pinned.get(name) != actual.get(name))


def remove_pins():
    if RELEASE_PATH.exists():
        raise PinError(
            f"rules version {RULES_VERSION} is released, so its pins are final; add the next version"
        )
    if DIRECTORY.exists():
        shutil.rmtree(DIRECTORY)


def write_pins(record_ledgers):
    remove_pins()
    recorded_ledgers = record_ledgers()
    DIRECTORY.mkdir()
    ledgers.write_ledgers(DIRECTORY / LEDGERS_FILE_NAME, recorded_ledgers)
    (DIRECTORY / RULES_FILE_NAME).write_text(json.dumps(compute_rule_pins(), indent=1, sort_keys=True) + "\n")
