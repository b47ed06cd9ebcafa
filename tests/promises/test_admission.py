"""The checker accepts the readings that `docs/meters.md` admits, and no others."""

from collections import defaultdict
from types import SimpleNamespace

import pytest
from msgspec.msgpack import encode

from tests.promises.checker import tampering, wire
from tests.promises.checker.ledger import Block
from tests.promises.checker.verdict import Verdict

KEY = bytes(32)
# It allows 20 kWh in a minute.
EXACT_CARD = wire.MeterCard([1_200_000, 0], [1] * 4, [0] * 4)


def list_violations(card, *readings):
    """Each of `readings` has its number, its minute, and its first register and offset in Wh."""
    payloads = (
        [wire.SAMPLED_READING_TAG, sequence, 60_000 * minute, [value_wh, 0, 0, 0], b"", [offset_wh, 0, 0, 0]]
        for sequence, minute, value_wh, offset_wh in readings
    )
    entries = [KEY + bytes(64) + encode(payload) for payload in payloads]
    ledger = SimpleNamespace(blocks={1: Block(SimpleNamespace(rejections={}), [], entries, [])})
    district, verdict = (
        SimpleNamespace(meter_cards={KEY: card}, is_entry_signed_by=lambda *_: True),
        Verdict(),
    )
    tampering.check_accepted_readings(district, defaultdict(list), ledger, verdict)
    return verdict.violations["admitted"]


@pytest.mark.parametrize(
    ("card", "old_wh", "new_wh", "offset_wh", "is_admitted"),
    [
        (EXACT_CARD, 1000, 21_003, 0, True),
        (EXACT_CARD, 1000, 21_004, 0, False),
        (EXACT_CARD, 1000, 999, 0, False),
        (EXACT_CARD, 1000, 505_000, 500_000, True),
        (EXACT_CARD, 1000, 505_000, 400_000, False),
        (EXACT_CARD, 1000, 5000, 500_000, True),
        (EXACT_CARD, 1000, 0, -1000, False),
        (EXACT_CARD, 0xFFFFFFF0, 0xFFFFFFFF, 0, False),
        (EXACT_CARD, 0xFFFFFFF0, 1000, 0, True),
        (EXACT_CARD._replace(resolutions_wh=[1000] * 4, ages_ms=[3000] * 4), 1000, 23_002, 0, True),
        (EXACT_CARD._replace(resolutions_wh=[1000] * 4, ages_ms=[3000] * 4), 1000, 23_003, 0, False),
    ],
)
def test_advance_within_a_minute(card, old_wh, new_wh, offset_wh, is_admitted):
    violations = list_violations(card, (0, 0, old_wh, 0), (1, 1, new_wh, offset_wh))
    assert ["moves a register" in text for text in violations] == [True] * (not is_admitted)


@pytest.mark.parametrize(
    ("reading", "text"),
    [
        ((2, 16, 2000, 0), None),
        ((2, 16, 3001, 0), "moves a register"),
        ((2, 21, 3000, 0), "is a replay"),
        ((1, 16, 2000, 0), "is a replay"),
        ((0, 9, 1000, 0), "is a replay"),
    ],
)
def test_overtaken_reading_must_lie_between_two_others(reading, text):
    violations = list_violations(EXACT_CARD, (1, 10, 1000, 0), (3, 20, 3000, 0), reading)
    assert text in violations[0] if text else not violations
