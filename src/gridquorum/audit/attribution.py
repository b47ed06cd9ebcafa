"""Attributes a feeder's unexplained energy to a meter, from the shapes of the loads.

The model is `residual = sum(error[i] * energy[i]) + noise`, with every gain error inside the tolerance. A
meter's *score* is the chi-squared that is saved by leaving its error free. An honest deviation from the
schedule cannot imitate that, but flat loads all have one shape, so it takes hours to days. The result informs
an inspection and a ruling. It moves no money, and so may use floating point.
"""

from dataclasses import dataclass, field
from itertools import product
from typing import Final, NamedTuple

import numpy as np

from gridquorum.market.core.arithmetic import PPM
from gridquorum.market.core.arrays import Mask
from gridquorum.market.reconciliation.gaps import ENERGY_FLOOR_WH, MIN_NOISE_PPM
from gridquorum.market.topology.feeder_tree import get_node
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.units import HORIZON, MARKET_COUNT, MARKETS, FloatArray, Int64Array

# Without a case, gains are taken as constant for this long. Noise in the regressors biases longer fits.
WINDOW_INTERVAL_COUNT: Final = 7 * HORIZON
MIN_SCORE: Final = 49
# A meter whose score is this far below the best is ruled out.
SCORE_MARGIN: Final = 25
MAX_GAIN: Final = 100
MAX_METER_COUNT: Final = 1000


class ChildMeter(NamedTuple):
    """The check meter of a feeder directly below the one whose gap is fitted."""

    feeder: str


class Series(NamedTuple):
    """The intervals of one feeder and market that are fitted together: those of a case, or of a window."""

    feeder: str
    market: str
    # The sites' ids and the children, in the order of the regressors. The check meter is the last of those.
    meter_names: tuple[str | ChildMeter, ...]
    case: int | None
    window: int | None


class Attribution(NamedTuple):
    series: Series
    interval_count: int
    # By the name of each meter that fits, best first: its reading per true energy. None is the check meter.
    gains: dict[str | ChildMeter | None, float]


@dataclass
class GainFits:
    """The normal equations of each series, which add up over any split of the ledger."""

    # The Gram matrix of: the energies and the residual in units of the noise, the root of its share, and 1.
    sums: dict[Series, FloatArray] = field(default_factory=dict)
    # The standard deviation of an honest meter's gain.
    prior: float = 0.0

    def add_interval(
        self, topology: Topology, interval: int, net_wh: Int64Array, is_estimated: Mask, cases: dict[int, int]
    ) -> None:
        """The arrays are by meter, and `cases` has the number of each feeder's open case."""
        parameters, members = topology.parameters, topology.members
        self.prior = 2 / 3 * parameters.meter_tolerance_ppm / PPM
        tree = topology.tree
        for feeder, market in product(range(tree.feeder_count), range(MARKET_COUNT)):
            sites, case = tree.list_attached_sites(get_node(feeder), market), cases.get(feeder)
            children = [node - 1 for node in tree.list_children(get_node(feeder))]
            meters = [*sites, *(topology.site_count + item for item in (*children, feeder))]
            if is_estimated[meters].any() or len(meters) > MAX_METER_COUNT:
                continue
            energies_wh = net_wh[meters, market].astype(float)
            losses_wh = np.abs(energies_wh[: len(sites)]).sum() * parameters.feeder_loss_ppm / PPM
            residual_wh = energies_wh[-1] - energies_wh[:-1].sum() - losses_wh
            norm_wh = float(np.linalg.norm(np.abs(energies_wh) + ENERGY_FLOOR_WH))
            noise_wh = norm_wh * max(9 / 8 * parameters.meter_noise_ppm, MIN_NOISE_PPM) / PPM
            row = np.array(
                [*energies_wh / noise_wh, residual_wh / noise_wh, (abs(residual_wh) / norm_wh) ** 0.5, 1]
            )
            names: tuple[str | ChildMeter, ...] = (
                *(members.sites[site].site_id for site in sites),
                *(ChildMeter(members.feeders[child].feeder) for child in children),
            )
            window = interval // WINDOW_INTERVAL_COUNT if case is None else None
            series = Series(members.feeders[feeder].feeder, MARKETS[market], names, case, window)
            self._add_sums(series, np.outer(row, row))

    def merge(self, other: "GainFits") -> None:
        self.prior = other.prior or self.prior
        for series, sums in other.sums.items():
            self._add_sums(series, sums)

    def list_attributions(self) -> list[Attribution]:
        """Return the series that honest meters do not explain."""
        attributions = []
        for series, sums in self.sums.items():
            gram, products = sums[:-3, :-3], sums[:-3, -3]
            inverse = np.linalg.inv(np.eye(len(gram)) + self.prior**2 * gram)
            slopes, precisions = inverse @ products, (inverse @ gram).diagonal().clip(1e-9)
            scores = slopes**2 / precisions
            if scores.max() < MIN_SCORE:
                continue
            # A large gain error also scales its meter's noise, which shifts each sample's score a little.
            is_fit = scores >= scores.max() - SCORE_MARGIN - 4 * sums[-2, -2]
            errors, names = slopes / precisions, [*series.meter_names, None]
            errors[-1] *= -1
            # No gain explains a meter whose true energy would be zero or reversed.
            is_fit &= errors > 1 / MAX_GAIN - 1
            gains = {names[index]: 1 / (1 + errors[index]) for index in np.argsort(-scores) if is_fit[index]}
            if gains:
                attributions.append(Attribution(series, round(sums[-1, -1]), gains))
        return attributions

    def _add_sums(self, series: Series, sums: FloatArray) -> None:
        self.sums[series] = self.sums[series] + sums if series in self.sums else sums


def _describe_meter(name: str | ChildMeter | None) -> str:
    if isinstance(name, ChildMeter):
        return f"the check meter of feeder {name.feeder!r}"
    return "the check meter" if name is None else f"the meter of site {name!r}"


def describe_attribution(attribution: Attribution) -> str:
    series, interval_count, gains = attribution
    meters = " or ".join(f"{_describe_meter(name)} reading {gain:.0%}" for name, gain in gains.items())
    subject = "No case" if series.case is None else f"Case {series.case}"
    gap = f"the {series.market} gap of feeder {series.feeder!r}"
    return f"{subject}: over {interval_count:,} intervals, {gap} fits {meters}"
