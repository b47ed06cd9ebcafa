"""A solve's stage of on/off decisions, and what it asks of each site. `commitment.py` advances it."""

from typing import Final

import numpy as np
from msgspec import Struct, field
from msgspec.structs import replace

from gridquorum.market.core.price_bands import align_prices, align_relaxation, compute_band
from gridquorum.market.core.schedule import Relaxation, Schedule
from gridquorum.market.core.solve_task import SolveTask
from gridquorum.market.exchange.update import WarmStart
from gridquorum.market.exchange.weights import WARM_WEIGHT_RANGE
from gridquorum.market.solve.repairs import Repair
from gridquorum.market.topology.feeder_tree import ROOT, FeederTree
from gridquorum.protocol.column_encoding import Encoded
from gridquorum.protocol.encoding import MAX_COUNTER
from gridquorum.protocol.stages import CommitmentStage, StageKind
from gridquorum.protocol.units import MARKET_COUNT, Int64Array

# The sites keep their on/off decisions for this many intervals, unless something changes.
KEPT_INTERVAL_COUNT: Final = 4


class Staging(Struct, frozen=True):
    # None while the sites keep their decisions.
    kind: StageKind | None = StageKind.RELAX
    # As in `CommitmentStage`.
    number: int = 0
    wave_count: int = 0
    # By site that the wave may commit.
    thresholds_w: dict[int, int] = field(default_factory=dict)
    # Of this solve or else the last plan, from the solve's first interval. None if no site has been relaxed.
    relaxation: Relaxation | None = None
    # Where this solve's relaxed stage has ended; None until then.
    relaxed_search: WarmStart | None = None
    # The repair whose probes the rounds are, and the one that has ended since the relaxed stage, if any.
    repair: Repair | None = None
    ended_repair: Repair | None = None
    # When the probes end at the latest.
    repair_end_ms: int = 0
    # Whether the sites have published decisions that this solve has not tried.
    may_keep: bool = False

    @property
    def switching_sites(self) -> tuple[int, ...]:
        return self.relaxation.sites if self.relaxation else ()

    @property
    def is_repairable(self) -> bool:
        """Whether the sites' decisions may still change just to lower a price."""
        return self.kind != StageKind.RELAX and (self.relaxed_search is None or self.ended_repair is None)

    def get_relaxation(self) -> Relaxation | None:
        """Return the one to publish. A relaxed stage that gives the plan has found no switchable device."""
        return None if self.kind == StageKind.RELAX else self.relaxation

    def move_on(self, kind: StageKind | None) -> "Staging":
        return replace(
            self,
            kind=kind,
            number=self.number + 1,
            wave_count=0,
            thresholds_w={},
            repair=None,
            ended_repair=None,
        )


def create_staging(schedule: Schedule | None, request: SolveTask, is_outage_reported: bool) -> Staging:
    """Return a solve's first stage. Without any switchable device, a relaxed stage is the whole solve."""
    if schedule is None or (relaxation := schedule.plan.relaxation) is None:
        return Staging()
    is_due = is_outage_reported or request.first_interval >= relaxation.interval + KEPT_INTERVAL_COUNT
    relaxation = align_relaxation(relaxation, request.first_interval - schedule.plan.first_interval)
    if is_due and request.correction is None:
        return Staging(relaxation=relaxation, may_keep=True)
    return Staging(None, relaxation=relaxation)


def compute_expected_band(
    tree: FeederTree, staging: Staging, published: WarmStart | None, first_interval: int
) -> Int64Array | None:
    """Return by node the prices beyond which on/off decisions are to blame; None while there are none.

    It includes the `published` search's band, so that scarcity which repairs have left is not repaired again.
    """
    if (relaxation := staging.relaxation) is None or staging.kind == StageKind.RELAX:
        return None
    references = [(relaxation.prices, relaxation.premiums)]
    if published is not None and not published.overdue_count:
        elapsed_count = first_interval - published.first_interval
        references.append(align_prices(published.prices, published.premiums, elapsed_count))
    return compute_band(*(tree.get_node_prices(*item) for item in references))


def create_probe(tree: FeederTree, repair: Repair, start: WarmStart) -> WarmStart:
    """Return `start` with the requests of the repair's probe, whose steps let every site cross its range."""
    prices, weights = repair.compute_probe_prices(), np.full_like(start.weights, WARM_WEIGHT_RANGE[1])
    return replace(start, prices=prices[ROOT], weights=weights, premiums=tree.list_premiums(prices))


def encode_stages(tree: FeederTree, staging: Staging) -> Encoded:
    """Return each site's `Request.stage`."""
    indexes = np.zeros(len(tree.site_nodes), np.int64)
    if staging.kind is None:
        return Encoded.from_values([None]).select(indexes)
    common = CommitmentStage(staging.number, staging.kind, MAX_COUNTER * (staging.kind == StageKind.WAVE))
    stages = {site: replace(common, threshold_w=item) for site, item in staging.thresholds_w.items()}
    if (repair := staging.repair) is not None and (relaxation := staging.relaxation) is not None:
        node_prices = tree.get_node_prices(relaxation.prices, relaxation.premiums)
        # A unit that starts behind a congested feeder ends the congestion, and its price with it.
        node_prices = tree.reduce_paths(np.minimum, node_prices)
        for site in repair.limits_w:
            prices = node_prices[tree.site_nodes[site], np.arange(MARKET_COUNT)]
            stages[site] = replace(common, repair=repair.create_terms(site, prices))
    indexes[list(stages)] = range(1, 1 + len(stages))
    return Encoded.from_values((common, *stages.values())).select(indexes)
