"""Selects the sites whose money is held for a balance's gap.

A meter that reads low also falls short of its schedule by the gap or, if the site bids as it meters, below
its own recent energy. An honest site can leave its schedule just when another meter begins to lie, so a match
only makes a suspect. Without a close match, every site that is large enough is an *unmatched* suspect, since
a thief that bids as it meters can have the readings of a false check meter.

Naming needs a close match, no rival, and evidence that the check meter is true: a false one makes the
opposite step in the district's balance. `audit` attributes other gaps from the shapes of the loads.
"""

from typing import Annotated, Final, NamedTuple

import numpy as np

from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.columns import BY_BALANCE_AND_MARKET, BY_METER_AND_MARKET
from gridquorum.market.reconciliation.gaps import NET, SHORTFALL, Balances, Result
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.units import MARKET_COUNT, Int64Array

# Rows of a balance's sums: the step; what is left of it if the check meter is false; the witness's bound.
GAP, CHECK_METER_MISFIT, WITNESS_BOUND = range(3)
MEMORY_SAMPLE_COUNT: Final = 16
# Given more samples, some honest deviation matches by chance, and the district's baseline can absorb a lie.
NAMING_SAMPLE_COUNTS: Final = range(6, 13)
# An explanation that leaves this many times less than the gap makes a suspect, or is a close match.
SUSPECT_MARGIN: Final = 2
CLOSE_MARGIN: Final = 3
EARLY_MARGIN: Final = 8
MIN_SAMPLE_COUNT: Final = 3
# Without a close match, every site is a suspect whose meter would be reading at least 2/3.
MIN_METERED_PER_GAP: Final = 2


class Evidence(Record, frozen=True):
    """Decaying sums of magnitudes over the intervals since the balance last had no excess."""

    # By meter: what its change of shortfall, and what the fall of its energy, leaves of the step.
    misfits_wh: Annotated[Int64Array, BY_METER_AND_MARKET]
    # The rest is by balance.
    sums_wh: Annotated[Int64Array, BY_BALANCE_AND_MARKET]
    sample_counts: Annotated[Int64Array, BY_BALANCE_AND_MARKET]
    first_heights: Annotated[Int64Array, BY_BALANCE_AND_MARKET]


class Attribution(NamedTuple):
    suspects: tuple[int, ...]
    named_site: int | None
    unmatched_suspects: tuple[int, ...] = ()


def create_evidence(meter_count: int, balance_count: int) -> Evidence:
    zeros = np.zeros((balance_count, MARKET_COUNT), np.int64)
    return Evidence(np.zeros((2, meter_count, MARKET_COUNT), np.int64), np.stack([zeros] * 3), zeros, zeros)


def add_evidence(
    evidence: Evidence,
    balances: Balances,
    result: Result,
    witness: Result | None,
    has_witness: Mask,
    height: int,
) -> Evidence:
    """`witness` is the district's result, in the markets of `has_witness`."""
    step_wh, rows = result.step_wh, balances.indexes
    misfits_wh = np.abs(step_wh[rows] + np.stack((-result.changes_wh[SHORTFALL], result.changes_wh[NET])))
    sums_wh = np.abs(np.stack([step_wh] * 3))
    if witness is not None:
        sums_wh[CHECK_METER_MISFIT] = np.abs(step_wh + witness.step_wh * has_witness)
        sums_wh[WITNESS_BOUND] = np.where(has_witness, witness.step_bound_wh, sums_wh[GAP])
    return Evidence(
        (_decay(evidence.misfits_wh) + misfits_wh) * result.has_excess[rows],
        (_decay(evidence.sums_wh) + sums_wh) * result.has_excess,
        (evidence.sample_counts + 1) * result.has_excess,
        np.where(evidence.sample_counts > 0, evidence.first_heights, height),
    )


def attribute_gap(
    evidence: Evidence,
    result: Result,
    balance: int,
    market: int,
    sites: Int64Array,
    gross_wh: Int64Array,
    headroom_wh: Int64Array,
    is_present: Mask,
) -> Attribution:
    """`sites` are those of the balance. `headroom_wh` is each site's draw limit less its metered energy."""
    gap_wh, check_misfit_wh, witness_bound_wh = evidence.sums_wh[:, balance, market].tolist()
    if CLOSE_MARGIN * check_misfit_wh < gap_wh:
        return Attribution((), None)
    shortfall_misfits_wh, fall_misfits_wh = evidence.misfits_wh[:, sites, market]
    sample_count = evidence.sample_counts[balance, market]
    is_match = SUSPECT_MARGIN * np.minimum(shortfall_misfits_wh, fall_misfits_wh) < gap_wh
    # In the first samples many sites match by chance.
    is_close = (
        shortfall_misfits_wh * (CLOSE_MARGIN if sample_count >= MIN_SAMPLE_COUNT else EARLY_MARGIN) < gap_wh
    )
    is_suspect = is_supported = is_close
    if sample_count >= MIN_SAMPLE_COUNT and not is_close.any():
        step_wh = abs(result.step_wh[balance, market])
        is_large = gross_wh[sites, market] >= MIN_METERED_PER_GAP * step_wh
        # A bypass changes no reading, so only the site's connection bounds it.
        is_large |= headroom_wh[sites, market] >= step_wh
        is_suspect = is_match | (is_large & is_present[sites])
        # Among loads that vary by as much as the gap, some fall always matches it.
        changes_wh = np.abs(fall_misfits_wh - gap_wh)
        is_sole_fall = (CLOSE_MARGIN * fall_misfits_wh < gap_wh) & (changes_wh.sum() - changes_wh < gap_wh)
        is_supported = is_sole_fall | (SUSPECT_MARGIN * shortfall_misfits_wh < gap_wh)
    suspects = tuple(sites[is_suspect].tolist())
    is_named = (
        is_close.any()
        and is_match.sum() == 1
        and result.has_baseline[balance, market]
        and sample_count in NAMING_SAMPLE_COUNTS
        and gap_wh > witness_bound_wh
        and 4 * check_misfit_wh > 3 * gap_wh
    )
    unmatched_suspects = tuple(sites[is_suspect & ~is_supported].tolist())
    return Attribution(suspects, suspects[0] if is_named else None, unmatched_suspects)


def _decay(sums: Int64Array) -> Int64Array:
    return sums - sums // MEMORY_SAMPLE_COUNT
