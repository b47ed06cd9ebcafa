"""A district that is as small as a real solve allows."""

from functools import cache
from hashlib import sha256

from gridquorum.protocol.genesis import Bounds, Genesis, MeterCard, SiteCard, ValidatorCard
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.stored_parameters import store_parameters
from gridquorum.protocol.units import INTERVAL_MS

FIRST_INTERVAL = 2_000_000
START_TIME_MS = (FIRST_INTERVAL - 1) * INTERVAL_MS + 5000
CONNECTION_LIMIT_W = 1_000_000


@cache
def get_key(role, index):
    return SigningKey(sha256(f"{role} {index}".encode()).digest())


def _create_validator_card(index):
    keys = (get_key(role, index).public_key for role in ("operator", "validator", "tls"))
    return ValidatorCard(f"validator-{index}", *keys, "localhost", 1 + index)


def _create_site_card(index):
    return SiteCard(
        site_id=f"site-{index}",
        owner_key=get_key("owner", index).public_key,
        bidding_key=get_key("site", index).public_key,
        meter=MeterCard(f"meter-{index}", get_key("meter", index).public_key, (CONNECTION_LIMIT_W,) * 2),
        feeder=None,
        is_grid_connection=index == 0,
        bounds=(Bounds(CONNECTION_LIMIT_W, CONNECTION_LIMIT_W),) * 2,
    )


def create_genesis(settings):
    return Genesis(
        name=settings.district_name,
        first_interval=FIRST_INTERVAL,
        validators=tuple(map(_create_validator_card, range(settings.validator_count))),
        sites=tuple(map(_create_site_card, range(settings.site_count))),
        feeders=(),
        auditor_keys=(),
        stored_parameters=store_parameters(
            MarketParameters(
                checkpoint_block_count=settings.checkpoint_block_count,
                min_round_count=settings.min_round_count,
                active_set_min_site_count=settings.active_set_min_site_count,
            )
        ),
        term_length=settings.term_length,
    )
