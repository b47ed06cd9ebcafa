"""How a bill describes its site's meters, so that the site can recompute its energy from its readings."""

from gridquorum.protocol.encoding import Index, Record


class Anchor(Record, frozen=True):
    """One market of a meter: the last valid reading of the earlier days, and what those have billed since."""

    time_ms: int
    # Drawn and supplied.
    registers_wh: tuple[int, ...]
    offsets_wh: tuple[int, ...]
    billed_wh: int
    adjusted_wh: int
    is_estimated: bool
    price_sum: int
    price_count: int


class BilledMeter(Record, frozen=True):
    """A row of `market.metering.installations.Installations`, and its anchors before the bill's day."""

    installation: Index
    key: bytes
    start_ms: int
    end_ms: int
    # By market, as are the later tuples.
    ratings_w: tuple[int, ...]
    resolutions_wh: tuple[tuple[int, ...], ...]
    max_sample_ages_ms: tuple[int, ...]
    opening_registers_wh: tuple[tuple[int, ...], ...]
    closing_registers_wh: tuple[tuple[int, ...], ...]
    anchors: tuple[Anchor, ...]
