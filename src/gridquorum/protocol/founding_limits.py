"""The feeder limits that a district is founded with.

The genesis' layout is permanent, so they are stored among its named parameters, as pairs of a draw and a
supply limit in W.
"""

import msgspec

from gridquorum.protocol.changes import FeederLimits
from gridquorum.protocol.errors import DecodeError
from gridquorum.protocol.genesis import Bounds, Genesis
from gridquorum.protocol.stored_parameters import ParameterValues
from gridquorum.protocol.units import MARKETS


def store_limits(
    feeder_name: str, market: str, bounds: Bounds, firm_bounds: Bounds | None
) -> ParameterValues:
    pairs = {"max_w": bounds, "firm_w": firm_bounds}
    return {
        _get_name(feeder_name, market, key): (item.max_draw_w, item.max_supply_w)
        for key, item in pairs.items()
        if item
    }


def load_limits(genesis: Genesis) -> list[FeederLimits]:
    """Return revision 0 of each limited feeder. Raises DecodeError for a value that is no pair of limits."""
    values = genesis.stored_parameters[-1]
    if not isinstance(values, dict):
        return []

    def load_bounds(feeder_name: str, key: str) -> tuple[Bounds | None, Bounds | None]:
        pairs = [values.get(_get_name(feeder_name, market, key)) for market in MARKETS]
        try:
            return msgspec.convert(pairs, tuple[Bounds | None, Bounds | None])
        except msgspec.ValidationError as error:
            raise DecodeError(f"`{key}` of feeder {feeder_name!r}: {error}") from error

    limits = (
        FeederLimits(feeder, 0, load_bounds(card.feeder, "max_w"), load_bounds(card.feeder, "firm_w"))
        for feeder, card in enumerate(genesis.feeders)
    )
    return [item for item in limits if any(item.bounds)]


def _get_name(feeder_name: str, market: str, key: str) -> str:
    return f"feeders.{feeder_name}.{market}.{key}"
