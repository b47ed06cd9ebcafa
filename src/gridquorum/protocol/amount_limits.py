"""Keeps what a site can be billed before its invoice is cleared within the ledger's 64-bit amounts."""

from collections.abc import Iterable
from typing import Final

from gridquorum.protocol.genesis import SiteCard
from gridquorum.protocol.parameters import BillingParameters

# Half of int64, which leaves room for charges beside the energy's price.
MAX_UNCLEARED_MICROS: Final = 1 << 62


def find_amount_error(cards: Iterable[SiteCard], billing: BillingParameters) -> str | None:
    """Return None if no site's meter can reach MAX_UNCLEARED_MICROS at the price cap."""
    day_count = billing.period_day_count + billing.payment_term_day_count + billing.payment_grace_day_count
    max_power_w = MAX_UNCLEARED_MICROS * 1000 // (24 * day_count * billing.price_cap_micros_per_kwh)
    for card in cards:
        if sum(card.meter.rating_w) > max_power_w:
            return (
                f"the meter ratings of site {card.site_id!r} add up to more than {max_power_w // 1000:,} kW, "
                f"so its bills of {day_count} days could overflow; lower `price_cap_micros_per_kwh`"
            )
    return None
