"""Packed tables return their values, and a page depends only on the set of its readings."""

import numpy as np
import pytest

from gridquorum.market.core.packed_tables import pack_table, read_rows, replace_rows
from gridquorum.market.metering.pages import MISSING_MS, READING_SIZE, TIME_MS, add_readings, load_readings
from gridquorum.protocol.encoding import encode
from gridquorum.protocol.units import INTERVAL_MS, MINUTE_MS
from tests.final_run.districts import FIRST_INTERVAL, START_MS, District, record_intervals, start_ledger


def draw_table(generator):
    """Columns of every width, some of them mostly constant, with outliers on both sides."""
    shape = generator.integers(1, 700), 12
    values = generator.integers(-(1 << 61), 1 << 61, shape) >> generator.integers(0, 62, shape[1])
    values *= generator.random(shape) < generator.choice([0, 0.01, 0.5, 1], shape[1])
    return np.where(generator.random(shape) < 0.003, generator.choice([-(1 << 61), 1 << 61], shape), values)


@pytest.mark.parametrize("seed", range(20))
def test_packed_table_returns_any_rows_and_zeros_beyond_them(seed):
    generator = np.random.default_rng(seed)
    values = draw_table(generator)
    rows, padded = generator.integers(len(values) + 5, size=900), np.pad(values, ((0, 5), (0, 0)))
    assert np.array_equal(read_rows(pack_table(values), rows), padded[rows])
    changed = np.unique(rows)[-30:]
    padded[changed] = generator.integers(-5, 5, (len(changed), 12)) * (seed % 2)
    assert replace_rows(pack_table(values), changed, padded[changed]) == pack_table(padded)


def draw_readings(generator):
    """Few distinct times and values, so that many readings tie, and some precede the first open interval."""
    readings = generator.integers(0, 3, (400, READING_SIZE))
    minutes = 15 * generator.integers(-3, 6, len(readings)) + generator.choice(
        [0, 0, 1, 7, 14], len(readings)
    )
    readings[:, TIME_MS] = START_MS + MINUTE_MS * minutes
    return generator.integers(30, size=len(readings)), readings


def add_batches(installations, readings, batches):
    pages = {}
    for rows in batches:
        pages = add_readings(
            pages, FIRST_INTERVAL, installations[rows], readings[rows], np.ones((len(rows), 4), int)
        )
    return pages


@pytest.mark.parametrize("seed", range(10))
def test_pages_do_not_depend_on_the_order_or_the_repetition_of_readings(seed):
    generator = np.random.default_rng(seed)
    installations, readings = draw_readings(generator)
    expected = add_batches(installations, readings, [np.arange(len(readings))])
    rows = generator.permutation(np.r_[: len(readings), :200])
    assert encode(add_batches(installations, readings, np.array_split(rows, 10 + 20 * seed))) == encode(
        expected
    )
    assert len({page.digest for page in expected.values()}) == len(expected) == 7


@pytest.mark.parametrize("seed", range(5))
def test_page_has_the_first_reading_and_the_last_unless_the_next_boundary_has_one(seed):
    installations, readings = draw_readings(np.random.default_rng(seed))
    pages = add_batches(installations, readings, [np.arange(len(readings))])
    stored = load_readings(
        pages, range(FIRST_INTERVAL, FIRST_INTERVAL + 6), np.arange(30), np.ones((30, 4), int)
    )
    for installation, index in np.ndindex(30, 6):
        own, end_ms = readings[installations == installation], START_MS + (index + 1) * INTERVAL_MS
        times_ms = sorted(
            {item for item in own[:, TIME_MS].tolist() if end_ms - INTERVAL_MS <= item < end_ms}
        )
        has_last = len(times_ms) > 1 and end_ms not in own[:, TIME_MS]
        first, last = stored[installation, 2 * index : 2 * index + 2]
        assert first[TIME_MS] == (times_ms[0] if times_ms else MISSING_MS)
        assert last[TIME_MS] == (times_ms[-1] if has_last else MISSING_MS)
        assert all(item.tolist() in own.tolist() for item in (first, last) if item[TIME_MS] != MISSING_MS)


def test_reading_replaces_only_the_pages_that_it_changes():
    installations, readings = draw_readings(np.random.default_rng(0))
    old = add_batches(installations, readings, [np.arange(len(readings))])
    reading = np.full((1, READING_SIZE), START_MS + 2 * INTERVAL_MS + 1)
    new = add_readings(old, FIRST_INTERVAL, np.array([30]), reading, np.ones((1, 4), int))
    assert [interval for interval in old if new[interval] is not old[interval]] == [FIRST_INTERVAL + 2]
    assert new[FIRST_INTERVAL + 2].digest != old[FIRST_INTERVAL + 2].digest


@pytest.mark.parametrize("has_opening", [False, True])
def test_interval_takes_at_most_24_bytes_per_meter(has_opening):
    """Without opening registers, all four have random values of 32 bits."""
    district = District(0, 1000, 50, is_noisy=True)
    ledger = start_ledger(district, has_opening)
    ledger.add_readings(district.sign_all_readings())
    record_intervals(ledger, district)
    size = len(encode((ledger.days.pages, ledger.days.terms)))
    assert size <= 24 * district.meter_count * district.interval_count
