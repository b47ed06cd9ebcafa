"""Gives a simulated district's meter the registers of real equipment."""

import numpy as np
from msgspec.structs import replace

from gridquorum.market.metering.installations import NewMeter, create_installations, update_rows
from gridquorum.market.metering.meter_table import IS_SERVICED, create_rows
from gridquorum.market.metering.metering import replace_meters
from gridquorum.meter.offsets import OffsetTracker
from gridquorum.protocol.genesis import MeterCard


def declare_registers(district, meter, resolution_wh=1, max_age_ms=0, rating_w=None):
    """Act as if the founding card of `meter` had these values, which may be by register. Return that card."""
    state, days = district.state, district.state.settlement.days
    meters, table, old = (
        list(state.metering.meters),
        state.metering.table.copy(),
        state.metering.meters[meter].card,
    )
    facts = [np.broadcast_to(value, 4).tolist() for value in (resolution_wh, max_age_ms)]
    card = MeterCard.create(old.serial, old.key, rating_w or old.rating_w, *facts)
    meters[meter] = replace(meters[meter], card=card)
    table[meter, :IS_SERVICED] = create_rows((meters[meter],))[0, :IS_SERVICED]
    stated, _ = create_installations([NewMeter(None, None, 0, card.rating_w, *facts)])
    stated = update_rows(days.installations, [meter], stated)
    installations = replace(
        days.installations,
        ratings_w=stated.ratings_w,
        resolutions_wh=stated.resolutions_wh,
        max_sample_ages_ms=stated.max_sample_ages_ms,
    )
    district.state = replace(
        state,
        metering=replace(replace_meters(state.metering, tuple(meters)), table=table),
        settlement=replace(state.settlement, days=replace(days, installations=installations)),
    )
    return card


def attach_gateway(meter, card):
    """From now on `meter` signs offsets, as a gateway that sees only the signed samples does."""
    tracker, sign_reading = OffsetTracker.from_card(card), meter.sign_reading
    meter.sign_reading = lambda *sample: sign_reading(*sample, tracker.add_sample(*sample))
