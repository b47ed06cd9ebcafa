"""The market's parameters, which a district chooses. `stored_parameters.py` says how fields may change."""

from typing import Annotated, Final, NamedTuple

from msgspec import Meta

from gridquorum.protocol.encoding import Counter, Index, PowerLimit, Record
from gridquorum.protocol.money import MAX_EXPONENT, AccountUnit
from gridquorum.protocol.units import PRICE_BITS, PRICE_SCALE

# From a path that a release has stored, such as "metering.shift_cap_ppm", to that parameter's path today.
RENAMED_PARAMETERS: Final[dict[str, str]] = {}


class FixedPoint(NamedTuple):
    """Marks a field that holds 2^bits times the decimal number that files give, within these limits."""

    bits: int
    minimum: float
    maximum: float
    unit: str


_PRICE_UNIT: Final = "units of account per kWh"
Price = Annotated[int, Meta(ge=-(1 << 34), le=1 << 34), FixedPoint(PRICE_BITS, -1024, 1024, _PRICE_UNIT)]
PriceLimit = Annotated[int, Meta(ge=1 << 8, le=1 << 34), FixedPoint(PRICE_BITS, 1, 1024, _PRICE_UNIT)]
Level = Annotated[int, Meta(ge=1 << 8, le=1 << 28), FixedPoint(16, 2**-8, 255, "widths per unit/kWh")]
PartsPerMillion = Annotated[int, Meta(ge=0, le=1_000_000)]
Currency = Annotated[str, Meta(pattern="^([A-Z]{3})?$", max_length=3)]
Micros = Annotated[int, Meta(ge=0, le=1 << 32)]


class MeteringParameters(Record, frozen=True):
    # The largest gain error of an honest meter, and the standard deviation of an interval's energy.
    meter_tolerance_ppm: PartsPerMillion = 15_000
    meter_noise_ppm: PartsPerMillion = 3_000
    # The surveyed losses of a feeder, per energy through its sites' meters.
    feeder_loss_ppm: PartsPerMillion = 0
    # The least drift that triggers a solve, per scheduled draw in one interval.
    drift_threshold_ppm: PartsPerMillion = 5_000
    # The largest shift of the balance target, per scheduled draw.
    shift_cap_ppm: PartsPerMillion = 50_000
    # The largest shift that one meter can cause: a share of the scheduled draw, but at least a fixed power.
    meter_shift_cap_ppm: PartsPerMillion = 20_000
    min_meter_shift_cap_w: Index = 100_000
    # In millionths of the unit of account. The deposit is per kW of a site's connection limits.
    deviation_adder_micros_per_kwh: Micros = 30_000
    deposit_micros_per_kw: Micros = 1_000_000


class BillingParameters(Record, frozen=True):
    # The largest magnitude of a billed price, in millionths of the unit of account.
    price_cap_micros_per_kwh: Annotated[int, Meta(ge=1000, le=1 << 30)] = 4_000_000
    # A price is scarce above this share of the cap. It is the cap once a market has had
    # `scarce_interval_count` scarce intervals within a week.
    scarcity_cap_ppm: PartsPerMillion = 250_000
    scarce_interval_count: Annotated[int, Meta(ge=0, le=1024)] = 16
    period_day_count: Annotated[int, Meta(ge=1, le=366)] = 30
    # From the end of a period until its invoices are due, and from then until an unpaid one is in default.
    payment_term_day_count: Annotated[int, Meta(ge=0, le=366)] = 30
    payment_grace_day_count: Annotated[int, Meta(ge=0, le=366)] = 15
    # The members pay a grid connection's declared peak charge up to this rate, and beyond it by an invoice.
    peak_charge_micros_per_kw: Annotated[int, Meta(ge=0, le=1 << 30)] = 0
    # A day's final run waits at most this long for missing readings. A very large district waits less.
    final_run_delay_day_count: Annotated[int, Meta(ge=1, le=30)] = 7


class SharedLimitParameters(Record, frozen=True):
    """See `shared_limit.py`. A district with a grid connection, or with neither, has the defaults."""

    # On the sum of all members' electricity.
    max_import_w: PowerLimit = 0
    max_export_w: PowerLimit = 0
    # At this price a plan may pass them. With 0, none does.
    excess_price_micros_per_kwh: Annotated[int, Meta(ge=0, lt=1 << 31)] = 0

    @property
    def is_set(self) -> bool:
        return self.max_import_w > 0 or self.max_export_w > 0


class MarketParameters(Record, frozen=True):
    balance_tolerance_w: Counter = 10_000
    # Closing cannot begin before this round.
    min_round_count: Counter = 0
    # A snapshot is due at the first block without an open solve after this many blocks. A restart
    # executes the blocks since the last snapshot again.
    checkpoint_block_count: Counter = 128
    # A roll solve starts this long after the interval boundary, so that boundary readings come first.
    roll_delay_ms: Counter = 3_000
    # Shared by a solve and its retry.
    solve_timeout_ms: Counter = 60_000
    # How long a solve waits for an unheard site: longer than it takes to change relay or remove a censor.
    grace_ms: Counter = 2_000
    # Electricity and heat, in 1 / PRICE_SCALE units of account per kWh.
    starting_prices: tuple[Price, Price] = (15 * PRICE_SCALE // 100, 5 * PRICE_SCALE // 100)
    # The first round's step in 2^-16 widths of a site's bounds per unit of account per kWh.
    cold_level: Level = 1 << 17
    warm_level: Level = 1 << 16
    # An imbalance that persists at this price ends the solve. It must exceed every site's marginal cost.
    infeasible_price: PriceLimit = 256 * PRICE_SCALE
    metering: MeteringParameters = MeteringParameters()
    billing: BillingParameters = BillingParameters()
    # The ledger's unit of account is 10 to this power of the currency.
    account_unit_exponent: Annotated[int, Meta(ge=-MAX_EXPONENT, le=MAX_EXPONENT)] = 0
    # Labels prices and amounts, such as "EUR". No rule reads it.
    currency: Currency = ""
    # A district with fewer sites asks all of them in every round, since a round's fixed cost dominates.
    # So does one with a `min_round_count`, unless this is 0.
    active_set_min_site_count: Counter = 200
    shared_limit: SharedLimitParameters = SharedLimitParameters()

    @property
    def account_unit(self) -> AccountUnit:
        return AccountUnit(self.account_unit_exponent)
