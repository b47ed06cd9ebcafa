"""What an interval's charges depend on, other than its energy. It is frozen at the provisional run."""

from collections.abc import Sequence
from typing import Final

import numpy as np
from msgspec.structs import astuple, replace

from gridquorum.market.core.arithmetic import pack_array
from gridquorum.market.core.arrays import sum_rows
from gridquorum.market.core.packed_tables import PackedTable, pack_table, read_rows
from gridquorum.market.core.tariffs import GridTerms, create_shared_tariffs, get_terms
from gridquorum.market.credit.cases import Cases, has_gap_account, list_flags
from gridquorum.market.credit.claims import Claim
from gridquorum.market.credit.ranges import Redispatch
from gridquorum.market.membership.terms import rewind_changes
from gridquorum.market.metering.network import MeterNetwork
from gridquorum.market.reconciliation.findings import GAP_RULES
from gridquorum.market.reconciliation.meter_inputs import PlannedInterval
from gridquorum.market.settlement.amounts import compute_values
from gridquorum.market.settlement.positions import Position
from gridquorum.market.settlement.uncertified_trades import Denial
from gridquorum.market.topology.feeder_tree import FeederTree, get_node
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.cases import Verdict
from gridquorum.protocol.encoding import ZERO_DIGEST, Digest, Record, hash_record
from gridquorum.protocol.members import Members
from gridquorum.protocol.outcome import Clearance, Flag
from gridquorum.protocol.units import ELECTRICITY, HEAT, MARKET_COUNT, Int64Array

_LAST_PRICES: Final = 0


class ProjectedDeviation(Record, frozen=True):
    """A site's part of a `Redispatch`, for a deviation that its feeder could not carry as a trade."""

    site: int
    corrected_row_w: int
    projected_w: int


class GapRuling(Record, frozen=True):
    node: int
    verdict: Verdict
    liable_site: int | None = None
    # The gap's own case decides alone, and has 0. Otherwise the balance's cases up to this number that are
    # still open concern the same gap.
    case_count: int = 0


class LiableCase(Record, frozen=True):
    """A meter's case whose ruling has found `site` liable."""

    node: int
    number: int
    site: int


class FrozenClaim(Record, frozen=True):
    """A `Claim`, with what else its charge depends on."""

    first_interval: int
    market: int
    imbalance_w: int
    # By site: the claim's three powers, and what corrections have added to its row.
    powers_w: PackedTable
    feeder: int | None
    is_secondary: bool
    moving_sites: tuple[int, ...]
    moved_w: int
    # Those that had left, so that the ledger itself held them at 0 in the failed solve.
    stopped_sites: tuple[int, ...]
    tolerance_w: int
    price_cap_micros_per_kwh: int


class LimitTerms(Record, frozen=True):
    """Of a shared limit, at the interval's end."""

    contract: GridTerms
    # By site: the supply limit, the draw limit and the node of its electricity.
    connections: PackedTable


class IntervalTerms(Record, frozen=True):
    plan: PlannedInterval
    # Without its arrays by site, and without what only later plans need.
    position: Position
    reference_prices: tuple[int, ...]
    # By site whose price is its feeder's own, or may be scarce: its row's value less its trades' cost.
    # Also for a grid connection's heat, which is no part of the utility's invoice.
    gains_micros: PackedTable
    # The same for all sites, summed over the markets.
    results_micros: PackedTable
    approved_peak_micros_per_kw: int
    projected_deviations: tuple[ProjectedDeviation, ...]
    # By site: the electricity that corrections have added to its row for its projected draw.
    traded_deviations_w: PackedTable
    # By site and market: what they had traded beyond the last row, and have traded back.
    resold_deviations_w: PackedTable
    denials: tuple[Denial, ...]
    rulings: tuple[GapRuling, ...]
    liable_cases: tuple[LiableCase, ...]
    claims: tuple[FrozenClaim, ...]
    # What a flow beyond a shared limit costs; see `overruns.py`. Without one, it is the price cap.
    overrun_price_micros_per_kwh: int
    limit: LimitTerms | None
    digest: Digest = ZERO_DIGEST

    def load_position(self, site_count: int) -> Position:
        """Return `position` with its rows."""
        return replace(
            self.position, packed_power_w=pack_array(read_rows(self.plan.rows_w, np.arange(site_count)))
        )

    def load_trades(self, network: MeterNetwork) -> Position:
        """Return `position` with its rows, and with costs that are right in their sum over the markets."""
        position = self.load_position(network.site_count)
        costs_micros = compute_values(position.power_w, position.spread_prices(network.tree)[_LAST_PRICES])
        costs_micros[:, :1] -= read_rows(self.results_micros, np.arange(network.site_count))
        return replace(position, packed_traded_micros=pack_array(costs_micros))


def freeze_claim(
    members: Members, claim: Claim, position: Position, redispatch: Redispatch | None
) -> FrozenClaim:
    corrected_w = (position.power_w - (redispatch.row_w if redispatch else position.power_w))[:, claim.market]
    return FrozenClaim(
        claim.first_interval,
        claim.market,
        claim.imbalance_w,
        pack_table(np.column_stack((claim.bids_w, claim.positions_w, claim.held_w, corrected_w))),
        claim.feeder,
        claim.is_secondary,
        claim.moving_sites,
        claim.moved_w,
        tuple(sorted(members.get_exited_sites(claim.first_interval))),
        members.parameters.balance_tolerance_w,
        members.parameters.billing.price_cap_micros_per_kwh,
    )


def freeze_limit(members: Members, interval: int) -> LimitTerms | None:
    """Return None without a shared limit. No change of `members` after the end of `interval` counts."""
    if (site := members.shared_limit_site) is None:
        return None
    topology = Topology(rewind_changes(members, interval), quorum=1)
    columns = topology.connections_w[:, ELECTRICITY], topology.tree.site_nodes[:, ELECTRICITY]
    contract = get_terms(create_shared_tariffs(topology.members)[site], interval)
    return LimitTerms(contract, pack_table(np.column_stack(columns)))


def list_gap_rulings(cases: Cases) -> list[GapRuling]:
    """Return the rulings that decide a gap, which are those that no other case of its balance outranks."""
    if not cases.resolutions:
        return []
    rulings = [
        (
            _rank_case(flag, ruling.verdict),
            GapRuling(
                get_node(flag.feeder),
                ruling.verdict,
                ruling.liable_site,
                cases.case_count * (flag.rule not in GAP_RULES),
            ),
        )
        for flag, ruling in map(astuple, cases.resolutions)
        if has_gap_account(flag)
    ]
    ranks = [(rank, ruling.node) for rank, ruling in rulings] + [
        (_rank_case(flag, None), get_node(flag.feeder))
        for flag in list_flags(cases)
        if has_gap_account(flag) and flag.clearance == Clearance.RULING
    ]
    max_ranks = {node: rank for rank, node in sorted(ranks)}
    return [ruling for rank, ruling in rulings if rank == max_ranks[ruling.node]]


def list_liable_cases(cases: Cases) -> list[LiableCase]:
    """Also those that another case outranks, since that may have opened after the gap that they share."""
    return [
        LiableCase(get_node(flag.feeder), flag.case, ruling.liable_site)
        for flag, ruling in map(astuple, cases.resolutions)
        if has_gap_account(flag) and flag.rule not in GAP_RULES and ruling.verdict == Verdict.SITE_LIABLE
    ]


def _rank_case(flag: Flag, verdict: Verdict | None) -> tuple[bool, bool]:
    """The gap's own case goes first, and then a meter's case that finds, or may yet find, a cause."""
    return flag.rule in GAP_RULES, verdict != Verdict.DISMISSED


def freeze_terms(
    network: MeterNetwork,
    position: Position,
    reference_prices: Sequence[int],
    approved_peak_micros_per_kw: int,
    height: int,
    redispatch: Redispatch | None = None,
    denials: Sequence[Denial] = (),
    rulings: Sequence[GapRuling] = (),
    claims: Sequence[FrozenClaim] = (),
    overrun_price_micros_per_kwh: int = 0,
    limit: LimitTerms | None = None,
    liable_cases: Sequence[LiableCase] = (),
) -> IntervalTerms:
    node_prices = get_last_prices(position, network.tree)
    values_micros = compute_values(position.power_w, network.tree.spread_to_sites(node_prices))
    is_assessed = (find_site_zones(position, network.tree) > 0) | (position.baselines is not None)
    is_assessed[list(network.grid_sites), HEAT] = True
    projected_deviations = (
        tuple(
            ProjectedDeviation(
                site, int((redispatch.row_w[site] + redispatch.change_w[site])[ELECTRICITY]), power_w
            )
            for site, power_w in sorted(redispatch.projected_w.items())
        )
        if redispatch
        else ()
    )
    traded_w = position.power_w - (redispatch.row_w + redispatch.change_w if redispatch else position.power_w)
    resold_w = redispatch.compute_resold_w(position.power_w) if redispatch else 0 * position.power_w
    terms = IntervalTerms(
        PlannedInterval(
            pack_table(position.power_w),
            pack_table(node_prices),
            network.parameters,
            height,
            tuple(ruling.node for ruling in rulings),
        ),
        replace(
            position,
            packed_power_w=b"",
            packed_traded_micros=b"",
            rents={site: replace(rent, trades=()) for site, rent in position.rents.items()},
            tariffless_trades=(),
            provisional=None,
        ),
        tuple(reference_prices),
        pack_table((values_micros - position.traded_micros) * is_assessed),
        pack_table((values_micros - position.traded_micros).sum(1, keepdims=True)),
        approved_peak_micros_per_kw,
        projected_deviations,
        pack_table(traded_w[:, [ELECTRICITY]].clip(0) * network.is_member[:, None]),
        pack_table(resold_w * network.is_member[:, None]),
        tuple(denials),
        tuple(rulings),
        tuple(liable_cases),
        tuple(claims),
        overrun_price_micros_per_kwh,
        limit,
    )
    return update_digest(terms)


def update_digest(terms: IntervalTerms) -> IntervalTerms:
    return replace(terms, digest=hash_record(b"interval terms", replace(terms, digest=ZERO_DIGEST)))


def find_site_zones(position: Position, tree: FeederTree) -> Int64Array:
    """Return by site and market 1 plus the index of the item of `position.feeders` that prices it, or 0."""
    return np.asarray(tree.find_zones(list(position.feeders))[tree.site_nodes])


def compute_feeder_rents(position: Position, tree: FeederTree, power_w: Int64Array) -> list[int]:
    """Return for each item of `position.feeders` what `power_w`, by site, pays beyond its parent's prices."""
    zone_tree, zones = tree.select(list(position.feeders)), find_site_zones(position, tree)
    prices = np.array(
        [position.prices_micros_per_kwh, *(item.prices_micros_per_kwh for item in position.feeders.values())]
    )
    premiums, rents_micros = prices - prices[zone_tree.parents], np.zeros(len(prices), np.int64)
    for _ in zone_tree.levels:
        values_micros = compute_values(power_w, premiums[zones, range(MARKET_COUNT)])
        rents_micros += sum_rows(values_micros.ravel(), zones.ravel(), len(prices))
        zones = zone_tree.parents[zones]
    return list(map(int, rents_micros[1:]))


def get_last_prices(position: Position, tree: FeederTree) -> Int64Array:
    """Return the last billed prices by node and market."""
    return np.asarray(position.get_node_prices(tree)[_LAST_PRICES])
