"""Splits an exchange into the rows of some sites and the sums of the others, whose answers stand.

The rows form an exchange of their own, whose target and feeder limits are less what the others draw.
A new selection copies only the vectors of the sites that a round has asked since the last full one.
"""

from typing import Annotated, Final

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gridquorum.kernels import Input, kernel
from gridquorum.market.core.arrays import (
    Mask,
    NewRows,
    Rows,
    RowValues,
    find_rows,
    replace_rows,
)
from gridquorum.market.exchange.answer_layers import AnswerLayer, copy_vector, gather_answers
from gridquorum.market.exchange.convexity import Answers
from gridquorum.market.exchange.update import (
    STANDING_STEP_DIVISOR,
    Exchange,
    Observation,
    Requests,
    divide_by_steps,
)
from gridquorum.market.exchange.weights import (
    MIN_WEIGHT,
    OCTAVE,
    PRICE_FLOOR,
    Weights,
    compute_steps,
    sum_step_shares,
)
from gridquorum.market.exchange.zones import Zones
from gridquorum.protocol.steps import StepBits, compute_step_bits
from gridquorum.protocol.units import VECTOR_SHAPE, Int64Array

# A share's weight doubles with its price's change per round, from this fraction of the price, so many times.
SPEED_DIVISOR: Final = 2048
MAX_SPEED_BITS: Final = 7
# The standing sites stall a price if they have this multiple of the asked sites' steps, and a round moves it
# by less than this fraction of its magnitude plus PRICE_FLOOR.
STALLING_STEP_FACTOR: Final = 2
STALLED_PRICE_DIVISOR: Final = 128


class SiteColumns(Struct, frozen=True):
    """Of all sites: what an exchange and its answers have by site, except for the vectors."""

    zones: Zones
    width_w: Int64Array
    weights: Weights
    step_bits: StepBits
    request_bits: StepBits
    has_bid: Mask


class StandingSites(Struct, frozen=True):
    """The sites that the open round does not ask. Each has answered, so its answer is also its reference."""

    # When the asked sites were selected.
    columns: SiteColumns
    # The last full round's answers, and any later ones of the standing sites.
    layers: tuple[AnswerLayer, ...]
    # By site: whether it stands at its answer in the first layer.
    is_unrenewed: Mask
    # By zone: the sums of the standing vectors, and of their magnitudes.
    flow_w: Int64Array
    volume_w: Int64Array
    total_w: Int64Array

    def list_layers(self) -> list[tuple[AnswerLayer, Mask]]:
        """Return each layer with the mask of its rows that stand."""
        first, *later = self.layers
        return [(first, self.is_unrenewed), *((item, np.ones(len(item.sites), np.bool_)) for item in later)]


class AskedRows(Struct, frozen=True):
    """The exchange and the answers of a round's sorted `sites`. In a full round, `standing` is None."""

    sites: Int64Array
    exchange: Exchange
    answers: Answers
    standing: StandingSites | None

    @property
    def layers(self) -> tuple[AnswerLayer, ...]:
        """They have the last answers of all sites."""
        return *(self.standing.layers if self.standing else ()), AnswerLayer(self.sites, self.answers)

    def merge_columns(self) -> SiteColumns:
        asked, has_bid = self.exchange, self.answers.has_bid
        if self.standing is None:
            steps = asked.step_bits, asked.requests.step_bits
            return SiteColumns(asked.zones, asked.width_w, asked.weights, *steps, has_bid)
        old, sites = self.standing.columns, self.sites
        return SiteColumns(
            old.zones,
            old.width_w,
            old.weights.replace_rows(sites, asked.weights),
            replace_rows(old.step_bits, sites, asked.step_bits),
            replace_rows(old.request_bits, sites, asked.requests.step_bits),
            replace_rows(old.has_bid, sites, has_bid),
        )

    def include_all_sites(self) -> "AskedRows":
        if self.standing is None:
            return self
        columns, asked = self.merge_columns(), self.exchange
        sites = np.arange(len(columns.width_w))
        answers = gather_answers(self.layers, sites)
        reference_w = self._select_references(sites, answers)
        exchange = replace(
            asked,
            requests=Requests(asked.requests.zone_prices, reference_w, columns.request_bits),
            zones=columns.zones,
            width_w=columns.width_w,
            weights=columns.weights,
            step_bits=columns.step_bits,
            total_step_w=asked.total_step_w + asked.standing_step_w,
            standing_step_w=np.zeros_like(asked.standing_step_w),
        )
        return AskedRows(sites, exchange, answers, None)

    def select_sites(self, columns: SiteColumns, sites: Int64Array) -> "AskedRows":
        """Return the rows of the sorted `sites`. `columns` is the result of `merge_columns`."""
        asked, answers = self.exchange, gather_answers(self.layers, sites)
        zones = replace(columns.zones, site_zones=columns.zones.site_zones[sites])
        standing, step_bits = (
            self._exclude_sites(columns, AnswerLayer(sites, answers), zones),
            columns.step_bits[sites],
        )
        reference_w, total_step_w = self._select_references(sites, answers), zones.sum_steps(step_bits)
        exchange = replace(
            asked,
            requests=Requests(asked.requests.zone_prices, reference_w, columns.request_bits[sites]),
            zones=columns.zones.select(sites, standing.flow_w),
            width_w=columns.width_w[sites],
            weights=columns.weights.select(sites),
            step_bits=step_bits,
            total_step_w=total_step_w,
            standing_step_w=asked.total_step_w + asked.standing_step_w - total_step_w,
        )
        return AskedRows(sites, exchange, answers, standing)

    def lower_standing_weights(self, observation: Observation) -> "AskedRows":
        """Halve the standing sites' weights where they stall a price whose imbalance persists.

        Only an answer adapts a weight, so theirs would keep that price from reaching the next site's cost.
        """
        exchange, min_weights = self.exchange, observation.min_weights
        if (standing := self.standing) is None or not (
            is_stalled := _find_stalled(exchange, observation)
        ).any():
            return self
        columns, prices = standing.columns, exchange.requests.zone_prices
        zones, logarithms = columns.zones, columns.weights.logarithms
        lowered = np.maximum(logarithms - OCTAVE, zones.spread(min_weights))
        logarithms = np.where(zones.spread(is_stalled), lowered, logarithms)
        step_bits = compute_steps(columns.width_w, logarithms, exchange.step_scale, prices, zones)
        weights = Weights(logarithms, columns.weights.is_rigid, logarithms)
        is_standing = np.ones(len(step_bits), np.bool_)
        is_standing[self.sites] = False
        return replace(
            self,
            exchange=replace(exchange, standing_step_w=zones.sum_steps(step_bits, is_standing)),
            standing=replace(standing, columns=replace(columns, weights=weights, step_bits=step_bits)),
        )

    def _select_references(self, sites: Int64Array, answers: Answers) -> Int64Array:
        """`answers` are those of `sites`."""
        reference_w, rows = np.empty_like(answers.power_w), find_rows(self.sites, sites)
        _select_references(
            0, len(rows), rows, self.exchange.requests.reference_w, answers.power_w, reference_w
        )
        return reference_w

    def _exclude_sites(self, columns: SiteColumns, excluded: AnswerLayer, zones: Zones) -> StandingSites:
        """Return all other sites than those of `excluded`, which are in `zones`."""
        sums_w = _sum_vectors(self.exchange.zones, self.answers) - _sum_vectors(zones, excluded.answers)
        first, *later = layers = self.layers
        is_standing, is_renewed = np.ones(len(first.sites), np.bool_), np.zeros(len(first.sites), np.bool_)
        is_standing[excluded.sites] = False
        for layer in later:
            is_renewed[layer.sites] = True
        if self.standing is not None:
            sums_w += self.standing.flow_w, self.standing.volume_w
        (sites,) = (is_standing & is_renewed).nonzero()
        layers = (first, AnswerLayer(sites, gather_answers(layers, sites))) if len(sites) else (first,)
        flow_w, volume_w = sums_w
        return StandingSites(columns, layers, is_standing & ~is_renewed, flow_w, volume_w, flow_w.sum(0))


def _find_stalled(exchange: Exchange, observation: Observation) -> Mask:
    """Return by zone the prices that the standing sites stall. A persistent imbalance lowers the minimum."""
    prices, step_w = exchange.requests.zone_prices, observation.free_step_w
    standing_step_w = observation.congestion.sum_pool(exchange.standing_step_w)
    change = divide_by_steps(
        observation.imbalance_w, step_w + standing_step_w // STANDING_STEP_DIVISOR, prices
    )
    is_stalled: Mask = (observation.min_weights < MIN_WEIGHT) & (
        standing_step_w > STALLING_STEP_FACTOR * step_w
    )
    return is_stalled & (STALLED_PRICE_DIVISOR * np.abs(change) < np.abs(prices) + PRICE_FLOOR)


@kernel
def _select_references(
    start: int,
    stop: int,
    asked_rows: RowValues,
    asked_reference_w: Annotated[Int64Array, Input(np.int64, "asked", *VECTOR_SHAPE)],
    power_w: Rows,
    reference_w: NewRows,
) -> None:
    for row in range(start, stop):
        is_asked = 0 <= asked_rows[row] < len(asked_reference_w)
        copy_vector(asked_reference_w[asked_rows[row]] if is_asked else power_w[row], reference_w[row])


def _sum_vectors(zones: Zones, answers: Answers) -> Int64Array:
    """Return by zone the flows, and the volumes."""
    power_w = answers.power_w
    return np.array((zones.split_total(answers.total_w, power_w), zones.sum_magnitudes(power_w)))


def compute_step_shares(columns: SiteColumns, exchange: Exchange, observation: Observation) -> Int64Array:
    """Return each site's shares of its pool's steps, to a power of two, summed over markets and intervals.

    A share counts more where the imbalance of `observation` moves the price faster.
    """
    zones, prices = columns.zones, exchange.requests.zone_prices
    step_bits = compute_steps(columns.width_w, columns.weights.logarithms, exchange.step_scale, prices, zones)
    speeds = SPEED_DIVISOR * np.abs(observation.imbalance_price) // (np.abs(prices) + PRICE_FLOOR)
    total_bits = compute_step_bits(observation.congestion.sum_pool(zones.sum_steps(step_bits)))
    total_bits += MAX_SPEED_BITS - np.minimum(compute_step_bits(speeds), MAX_SPEED_BITS)
    return sum_step_shares(zones.site_zones, step_bits, total_bits)
