"""Congestion rent: what a grid connection at its limit earns between the district's price and its tariff."""

from typing import Final

from msgspec.structs import replace

from gridquorum.market.core.tariffs import TARIFF_TOLERANCE_DIVISOR, GridTerms, Tariffs
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.encoding import PublicKey, Record
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payments import Tariff
from gridquorum.protocol.units import QWH_PER_KWH

# A tariff that its relay drops is resent within seconds, in which few plans are published.
MAX_REVISABLE_TRADE_COUNT: Final = 8


class RentTrade(Record, frozen=True):
    """A plan's trade, with the rent and the terms before it."""

    solve: int
    price_micros_per_kwh: int
    old_w: int
    new_w: int
    old_amount_micros: int
    old_terms: GridTerms | None


class Rent(Record, frozen=True):
    """The rent in a grid connection's trades for one interval, and the terms of the last one."""

    amount_micros: int
    terms: GridTerms
    # The latest, which a late tariff can still revise.
    trades: tuple[RentTrade, ...] = ()


def apply_tariff(topology: Topology, tariffs: Tariffs, signer: PublicKey, tariff: Tariff) -> Tariffs | Reason:
    if tariff.site not in topology.grid_sites or signer != topology.members.sites[tariff.site].bidding_key:
        return Reason.WRONG_KEY
    return {**tariffs, tariff.site: tariff}


def trade_rent(
    old: Rent | None, terms: GridTerms, solve: int, price_micros_per_kwh: int, old_w: int, new_w: int
) -> Rent:
    """The old position counts within its own limits, so that the rent pays for buying back a lower limit."""
    trade = RentTrade(
        solve, price_micros_per_kwh, old_w, new_w, old.amount_micros if old else 0, old.terms if old else None
    )
    old = old or Rent(0, terms)
    old_terms = replace(
        old.terms,
        import_price=terms.import_price,
        export_price=terms.export_price,
        excess_price=terms.excess_price,
    )
    change_micros = compute_rent_micros(terms, price_micros_per_kwh, new_w)
    change_micros -= compute_rent_micros(old_terms, price_micros_per_kwh, old_w)
    return Rent(old.amount_micros + change_micros, terms, (*old.trades, trade)[-MAX_REVISABLE_TRADE_COUNT:])


def revise_rent(rent: Rent, terms: GridTerms, first_solve: int) -> Rent:
    """Repeat under `terms` the trades from `first_solve` on, of which there is at least one."""
    trades = [trade for trade in rent.trades if trade.solve >= first_solve]
    rent = Rent(trades[0].old_amount_micros, trades[0].old_terms or terms, rent.trades[: -len(trades)])
    for trade in trades:
        rent = trade_rent(rent, terms, trade.solve, trade.price_micros_per_kwh, trade.old_w, trade.new_w)
    return rent


def compute_utility_flow_w(terms: GridTerms, power_w: int) -> int:
    """Return the magnitude of the part of the connection's `power_w` that it trades under its contract."""
    if power_w < 0:
        return max(min(-power_w, terms.max_import_w) - terms.own_supply_w, 0)
    return max(min(power_w, terms.max_export_w) - terms.own_draw_w, 0)


def compute_rent_micros(terms: GridTerms, price_micros_per_kwh: int, power_w: int) -> int:
    """Return the rent in `power_w` of the connection's electricity, traded at the given price."""
    if power_w < 0:
        tariff_price, margin = terms.import_price, price_micros_per_kwh - terms.import_price
    else:
        tariff_price, margin = terms.export_price, terms.export_price - price_micros_per_kwh
    parts = (compute_utility_flow_w(terms, power_w), 0), (terms.compute_excess_w(power_w), terms.excess_price)
    return sum(
        energy_qwh * (margin - surcharge) // QWH_PER_KWH
        for energy_qwh, surcharge in parts
        if TARIFF_TOLERANCE_DIVISOR * (margin - surcharge) > abs(tariff_price) + surcharge
    )
