"""Who bears an unpaid invoice: its site's deposit, then those who gained from its trades, then everyone.

A loss on trades that were never delivered is some other sites' gain in the same interval, and any of them may
be the defaulter's partner. So each gives back its gain, up to the whole unpaid loss. A coalition therefore
keeps no more by defaulting than by paying, unless honest sites lost on undelivered trades too.

That may collect more than is missing. The rest refunds the buyers who paid a price that later fell. Where the
price stayed high the shortage may be real, and a buyer could have a shell default to get its money back. So
that surplus goes to nobody: it stays in a fund, which pays for later defaults before the members do.
"""

from typing import Annotated, Final

import numpy as np
from msgspec.structs import astuple

from gridquorum.market.core.columns import BY_SITE
from gridquorum.market.settlement.amounts import scale_amounts, split_amount, sum_amounts
from gridquorum.market.settlement.positions import TradingResults
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.units import Int64Array

# The sites with the largest losses have an unwind of their own, and the others share the one under POOL_KEY.
TRACKED_SITE_COUNT: Final = 16
POOL_KEY: Final = -1
# A site that cannot pay its charge has its own losses unwound in the next pass.
MAX_PASS_COUNT: Final = 64
# Bounds what one interval's loss can take from each gainer. A partner's gain exceeds the loss in some of an
# attack's intervals, but a negligible loss has not caused a large gain.
MAX_GAIN_PER_LOSS: Final = 4
# A further unrecovered allocation is merged into the newest one.
MAX_ALLOCATION_COUNT: Final = 8


class Unwind(Record, frozen=True):
    """What each site is charged if `loss_micros` of undelivered losses is not paid."""

    loss_micros: int
    charges_micros: Annotated[Int64Array, BY_SITE]


class Exposure(Record, frozen=True):
    """A billing period's losses on undelivered and overbid trades."""

    losses_micros: Annotated[Int64Array, BY_SITE]
    # By losing site.
    unwinds: dict[int, Unwind]


class Allocation(Record, frozen=True):
    """A period's defaults. The default fund receives the difference of the two sums, or pays it."""

    write_offs_micros: Annotated[Int64Array, BY_SITE]
    charges_micros: Annotated[Int64Array, BY_SITE]
    # The part of the charges that is shared by energy, and that energy, also of the defaulters.
    shares_micros: Annotated[Int64Array, BY_SITE]
    energy_qwh: Annotated[Int64Array, BY_SITE]


def record_results(exposure: Exposure, results: TradingResults, refundable_micros: Int64Array) -> Exposure:
    """Add one settled interval. `refundable_micros` is the part of the overpayments above its last price."""
    losses_micros = results.undelivered_losses_micros
    if not (loss_micros := sum_amounts(losses_micros)):
        return exposure
    gains_micros = np.minimum(results.gains_micros, MAX_GAIN_PER_LOSS * loss_micros)
    gain_micros, overpaid_micros = sum_amounts(gains_micros), sum_amounts(results.overpayments_micros)
    charges_micros = scale_amounts(gains_micros, loss_micros + overpaid_micros, gain_micros)
    if gain_micros > loss_micros:
        charges_micros = charges_micros - scale_amounts(
            refundable_micros, gain_micros - loss_micros, overpaid_micros
        )
    parts = {
        site: int(losses_micros[site]) for site in _select_tracked(exposure.losses_micros + losses_micros)
    }
    parts[POOL_KEY] = loss_micros - sum(parts.values())
    unwinds = {
        key: Unwind(part, scale_amounts(charges_micros, part, loss_micros))
        for key, part in parts.items()
        if part
    }
    return merge_exposures(exposure, Exposure(losses_micros, unwinds))


def extend_exposure(exposure: Exposure, site_count: int) -> Exposure:
    """Add the sites that have joined since its day."""
    padding = 0, site_count - len(exposure.losses_micros)
    unwinds = {
        key: Unwind(item.loss_micros, np.pad(item.charges_micros, padding))
        for key, item in exposure.unwinds.items()
    }
    return Exposure(np.pad(exposure.losses_micros, padding), unwinds)


def merge_exposures(first: Exposure, second: Exposure) -> Exposure:
    losses_micros = first.losses_micros + second.losses_micros
    tracked_sites = _select_tracked(losses_micros)
    unwinds: dict[int, Unwind] = {}
    for site, unwind in (*first.unwinds.items(), *second.unwinds.items()):
        key = site if site in tracked_sites else POOL_KEY
        if other := unwinds.get(key):
            unwind = Unwind(
                other.loss_micros + unwind.loss_micros, other.charges_micros + unwind.charges_micros
            )
        unwinds[key] = unwind
    return Exposure(losses_micros, unwinds)


def allocate_default(
    exposure: Exposure, shortfalls_micros: Int64Array, energy_qwh: Int64Array, fund_micros: int
) -> Allocation:
    """`shortfalls_micros` is each invoice less its site's deposit. `energy_qwh` weighs the last step."""
    unwound_micros = charges_micros = np.zeros_like(shortfalls_micros)
    for _ in range(MAX_PASS_COUNT):
        target_micros = (shortfalls_micros + charges_micros).clip(unwound_micros, exposure.losses_micros)
        if np.array_equal(target_micros, unwound_micros):
            break
        unwound_micros, charges_micros = target_micros, compute_charges(exposure, target_micros)
    # A site that covered its own invoice owes the rest of its charge with its next one.
    is_defaulter = shortfalls_micros > 0
    write_offs_micros = np.maximum((shortfalls_micros + charges_micros) * is_defaulter, unwound_micros)
    rest_micros = max(sum_amounts(write_offs_micros) - sum_amounts(charges_micros) - fund_micros, 0)
    shares_micros = split_amount(rest_micros, energy_qwh * ~is_defaulter)
    return Allocation(write_offs_micros, charges_micros + shares_micros, shares_micros, energy_qwh)


def limit_allocation(allocation: Allocation, max_micros: int) -> Allocation:
    """Scale `allocation` down until its write-offs sum to at most `max_micros`."""
    total_micros = sum_amounts(allocation.write_offs_micros)
    *amounts, energy_qwh = astuple(allocation)
    write_offs, charges, shares = (scale_amounts(item, max_micros, total_micros) for item in amounts)
    return Allocation(write_offs, charges, shares, energy_qwh)


def record_allocation(allocations: tuple[Allocation, ...], new: Allocation) -> tuple[Allocation, ...]:
    """Charges without a write-off cover the fund's deficit, which an earlier default has left."""
    if new.write_offs_micros.any() and len(allocations) < MAX_ALLOCATION_COUNT:
        return (*allocations, new)
    if not allocations:
        return allocations
    return (*allocations[:-1], Allocation(*map(np.add, astuple(allocations[-1]), astuple(new))))


def reverse_allocations(
    allocations: tuple[Allocation, ...], recovered_micros: Int64Array
) -> tuple[tuple[Allocation, ...], Int64Array]:
    """Recover each site's oldest write-offs first. Return what remains, and the refunds of the charges.

    A defaulter that has paid takes its share of the others' defaults, so paying late gains nothing.
    """
    remaining, refunds_micros = [], np.zeros_like(recovered_micros)
    for item in allocations:
        paid_micros = np.minimum(item.write_offs_micros, recovered_micros)
        recovered_micros = recovered_micros - paid_micros
        fraction = sum_amounts(paid_micros), sum_amounts(item.write_offs_micros)
        parts_micros = scale_amounts(item.charges_micros, *fraction)
        shares_micros = item.shares_micros - scale_amounts(item.shares_micros, *fraction)
        unpaid_micros = item.write_offs_micros - paid_micros
        has_paid = (paid_micros > 0) & (unpaid_micros == 0)
        if (item.energy_qwh * has_paid).any():
            weights_qwh = item.energy_qwh * ((unpaid_micros == 0) | (shares_micros > 0))
            old_micros, shares_micros = shares_micros, split_amount(sum_amounts(shares_micros), weights_qwh)
            parts_micros = parts_micros + old_micros - shares_micros
        refunds_micros += parts_micros
        if unpaid_micros.any():
            remaining.append(
                Allocation(unpaid_micros, item.charges_micros - parts_micros, shares_micros, item.energy_qwh)
            )
    return tuple(remaining), refunds_micros


def compute_charges(exposure: Exposure, unpaid_micros: Int64Array) -> Int64Array:
    """Return what each site gives back if `unpaid_micros` of the losses is not paid, less its refund."""
    parts = {
        site: min(int(unpaid_micros[site]), unwind.loss_micros)
        for site, unwind in exposure.unwinds.items()
        if site != POOL_KEY
    }
    parts[POOL_KEY] = sum_amounts(unpaid_micros) - sum(parts.values())
    charges_micros = np.zeros_like(unpaid_micros)
    for key, unwind in exposure.unwinds.items():
        charges_micros += scale_amounts(unwind.charges_micros, parts[key], unwind.loss_micros)
    # No site gives back more than the whole unpaid loss, and the refunds shrink by the difference.
    refunds_micros, total_micros = (-charges_micros).clip(0), sum_amounts(unpaid_micros)
    charges_micros = charges_micros.clip(0, total_micros)
    surplus_micros = max(sum_amounts(charges_micros) - total_micros, 0)
    charges_micros -= scale_amounts(refunds_micros, surplus_micros, sum_amounts(refunds_micros))
    # A site that does not pay gets no refund.
    return np.where(unpaid_micros > 0, charges_micros.clip(0), charges_micros)


def _select_tracked(losses_micros: Int64Array) -> list[int]:
    sites: list[int] = np.argsort(-losses_micros, kind="stable")[:TRACKED_SITE_COUNT].tolist()
    return sites
