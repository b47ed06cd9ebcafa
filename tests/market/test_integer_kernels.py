"""The kernels' integer arithmetic and row selection agree with Python's."""

import numpy as np
import pytest

from gridquorum.market.core.arrays import SiteRows, copy_array, find_highest, find_rows
from gridquorum.market.core.dot_product import multiply_exactly
from gridquorum.market.credit.ranges import measure_range
from gridquorum.market.exchange.answer_layers import AnswerLayer, gather_answers
from gridquorum.market.exchange.convexity import Answers
from gridquorum.market.exchange.weights import _THRESHOLDS, OCTAVE, _compute_logarithm
from gridquorum.protocol.units import VECTOR_SHAPE


@pytest.mark.parametrize("count", [0, 1, 192, 5000])
def test_dot_product_is_exact_for_any_int64(count):
    random, limits = np.random.default_rng(count), np.iinfo(np.int64)
    values = random.integers(limits.min, limits.max, (2, count), endpoint=True) >> random.integers(
        0, 64, count
    )
    values[:, ::7], values[0, ::5] = limits.min, limits.max
    assert multiply_exactly(*values) == sum(a * b for a, b in zip(*values.tolist(), strict=True))


def test_logarithm_is_exact_around_each_threshold():
    for value in {threshold + offset for threshold in _THRESHOLDS.tolist() for offset in (-1, 0, 1)}:
        assert _compute_logarithm(value) == (value**OCTAVE).bit_length() - 1


@pytest.mark.parametrize("count", [1, 5, 39, 40, 41])
def test_highest_scores_are_those_of_a_stable_sort(count):
    scores = np.random.default_rng(count).integers(0, 6, 40)
    expected = sorted(np.argsort(-scores, kind="stable")[:count])
    assert np.flatnonzero(find_highest(scores, count)).tolist() == expected


def test_sites_without_a_row_are_marked():
    assert find_rows(np.array([2, 5, 9]), np.array([9, 0, 3, 2, 10])).tolist() == [2, -1, -1, 0, -1]
    assert find_rows(np.array([], np.int64), np.array([0])).tolist() == [-1]


def test_later_layers_replace_earlier_answers():
    random, layers = np.random.default_rng(1), []
    for sites in (np.arange(9), np.array([1, 4, 8]), np.array([0, 4])):
        power_w, gradient, step_bits = random.integers(0, 36, (3, len(sites), *VECTOR_SHAPE))
        layers.append(
            AnswerLayer(sites, Answers(power_w, gradient, step_bits.astype(np.uint8), sites + len(layers)))
        )
    expected = (
        layers[0]
        .answers.replace_rows(*layers[1])
        .replace_rows(*layers[2])
        .select(sites := np.array([0, 2, 4, 8]))
    )
    gathered = gather_answers(layers, sites)
    for name in Answers.__struct_fields__:
        assert np.array_equal(getattr(gathered, name), getattr(expected, name))


@pytest.mark.parametrize("dtype", [np.int32, np.int64])
def test_range_of_whole_vectors_is_that_of_their_parts(dtype):
    power_w = np.random.default_rng(0).integers(-999, 999, (5, *VECTOR_SHAPE), dtype)
    power_w[0], power_w[1], power_w[2] = 0, np.abs(power_w[1]) + 1, -np.abs(power_w[2]) - 1
    expected_w = np.maximum(measure_range(power_w[..., :1]), measure_range(power_w[..., 1:]))
    assert (measure_range(power_w) == expected_w).all()


@pytest.mark.parametrize("row_count", [3, 6001])
def test_copy_has_the_same_values_in_its_own_memory(row_count):
    for values in (rows := np.arange(row_count * 177).reshape(row_count, -1), rows.T, rows[::-1]):
        copied = copy_array(values)
        assert np.array_equal(copied, values) and not np.shares_memory(copied, values)


def test_site_rows_are_a_dictionary_of_the_sites():
    rows = SiteRows(np.array([1, 4, 5]), 6)
    assert dict(rows) == {1: 0, 4: 1, 5: 2}
    assert [rows.get(site) for site in (-1, 0, 6, 1 << 40)] == [None] * 4
