"""The protocol's records that layouts 1 to 4 embed, as release 0.3.0 defined them. They never change.

Earlier releases wrote them without some of the fields that have defaults. An enum is its number.
"""

from gridquorum.market.migration.copying import Layout


class Bounds(Layout, frozen=True):
    max_draw_w: int
    max_supply_w: int


class Fallback(Layout, frozen=True, tag=2):
    site: int
    sequence: int
    first_interval: int
    power_w: bytes


class MeterCard(Layout, frozen=True):
    serial: str
    key: bytes
    # The ratings in W, by market.
    specification: tuple[int, ...]


class DriftAccount(Layout, frozen=True):
    drift_qwh: int = 0
    repaid_qwh: int = 0
    scheduled_qwh: int = 0
    carried_qwh: int = 0
    written_off_qwh: int = 0
    grid_repaid_qwh: int = 0


class Approval(Layout, frozen=True):
    sequence: int
    proposal_digest: bytes


class Flag(Layout, frozen=True):
    site: int | None
    rule: str
    validator: int | None = None
    feeder: int | None = None
    numbers: tuple[tuple[str, int], ...] = ()
    heights: tuple[int, int] | None = None
    clearance: int = 0
    case: int = 0


class Ruling(Layout, frozen=True, tag=22):
    sequence: int
    case: int
    verdict: int
    liable_site: int | None = None
    penalty_micros: int = 0


class PeakCharge(Layout, frozen=True):
    price_micros_per_kw: int
    base_peaks_w: tuple[int, ...]
    month_start_intervals: tuple[int, int]
    masked_base_peak_w: int = 0


class Tariff(Layout, frozen=True, tag=31):
    site: int
    sequence: int
    first_interval: int
    prices_micros_per_kwh: bytes
    limits_w: bytes
    current_limits_w: tuple[int, int] | None = None
    solve: int | None = None
    peak_charge: PeakCharge | None = None
    is_offer: bool = False
    own_flows_w: bytes | None = None
    is_price_range: bool = False


class BillsReference(Layout, frozen=True):
    interval: int
    height: int
    root: bytes


class Margin(Layout, frozen=True):
    feeder: int | None
    market: int
    draw_w: int
    supply_w: int


class ScheduleReference(Layout, frozen=True):
    solve: int
    height: int
    root: bytes
    binding_interval: int | None = None
    corrected_interval: int | None = None


class MissedSolve(Layout, frozen=True):
    solve: int
    sites: tuple[int, ...]
