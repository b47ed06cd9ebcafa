"""The entries that tell the ledger of money outside it: bank transfers, the tariff and its invoice."""

from typing import Annotated, Final

from msgspec import Meta

from gridquorum.protocol.encoding import Counter, Index, PowerLimit, PowerVector, PublicKey, Record, Vector32
from gridquorum.protocol.units import HORIZON

# So that a batch fits one entry.
MAX_PAYMENT_COUNT: Final = 200
MAX_PAYMENT_MICROS: Final = 1 << 53
# Of the maximum price: the most that a peak charge makes an import cost. The search needs room above that.
MAX_PEAK_PRICE_SIXTEENTHS: Final = 15
# An excess price counts up to this fraction of the maximum price, near which a solve finds a shortage.
MAX_EXCESS_PRICE_DIVISOR: Final = 2
MAX_OFFER_STEP_COUNT: Final = 16
MAX_PRICE_MICROS_PER_KWH: Final = (1 << 31) - 1

_Amount = Annotated[int, Meta(ge=-MAX_PAYMENT_MICROS, le=MAX_PAYMENT_MICROS)]
_Price = Annotated[int, Meta(ge=-MAX_PRICE_MICROS_PER_KWH, le=MAX_PRICE_MICROS_PER_KWH)]
_RunLength = Annotated[int, Meta(ge=1, le=HORIZON)]


class Payment(Record, frozen=True):
    site: Index
    # Positive from the site to the district, negative for a payout.
    amount_micros: _Amount
    # The negative amount cancels a receipt that was recorded in error, so it may take collateral.
    is_reversal: bool = False


class PaymentBatch(Record, frozen=True, tag=30):
    """One validator owner's record of transfers on the district's bank account.

    It takes effect once the owners of more validators than may be Byzantine have signed equal records.
    """

    # Increases with each record of its signer, so that the latest counts.
    sequence: Counter
    # Counts the batches from 1, so that none takes effect twice.
    number: Counter
    payments: Annotated[tuple[Payment, ...], Meta(max_length=MAX_PAYMENT_COUNT)]
    # Every transfer before this time is in this batch or an earlier one. No invoice defaults without it.
    complete_until_ms: Counter = 0


# The signer, `number` and `sequence` of a PaymentBatch.
PaymentRecord = tuple[PublicKey, Counter, Counter]


class PeakCharge(Record, frozen=True):
    """What the utility charges for each calendar month's highest mean import of an interval."""

    price_micros_per_kw: Counter
    # By interval, as the tariff's rows: the metered import up to which a month's peak costs no more.
    base_peaks_w: Annotated[tuple[Counter, ...], Meta(min_length=HORIZON, max_length=HORIZON)]
    # Of the month of the interval before the tariff's `first_interval`, and of the next month.
    month_start_intervals: tuple[Counter, Counter]
    # The base peak plus a secret constant. It shows a change of the base, but not the holder's own draw.
    masked_base_peak_w: Counter = 0


class OfferStep(Record, frozen=True):
    """What one of several grids imports or exports. A series has runs of equal values, and repeats."""

    is_export: bool
    prices_micros_per_kwh: Annotated[
        tuple[tuple[_RunLength, _Price], ...], Meta(min_length=1, max_length=HORIZON)
    ]
    limits_w: Annotated[tuple[tuple[_RunLength, PowerLimit], ...], Meta(min_length=1, max_length=HORIZON)]
    # If so, the step applies only after the tariff's `outage`.
    is_out_of_service: bool = False


class GridOutage(Record, frozen=True):
    """Unlike the rest of a tariff, it does not repeat."""

    # The first interval in which all grids are in service again.
    end_interval: Counter
    # Until then, an offer has these instead of the tariff's `limits_w`.
    limits_w: PowerVector


class Tariff(Record, frozen=True, tag=31):
    """What a grid connection pays the utility, for a day from `first_interval`. It repeats daily."""

    site: Index
    sequence: Counter
    first_interval: Counter
    # Two rows: the import price, then the export price.
    prices_micros_per_kwh: Vector32
    # Two rows: the import limit, then the export limit, both at the site's meter. One is negative where the
    # site's other devices need more than the contract.
    limits_w: PowerVector
    # The same two in the interval before `first_interval`, which a correction can still change.
    current_limits_w: tuple[Counter, Counter] | None = None
    # The first solve whose bids had these terms. They apply to it even if they arrive after its plan.
    solve: Counter | None = None
    peak_charge: PeakCharge | None = None
    # Before rules version 5: whether a solve could plan a silent site at these terms. Now it always does.
    is_offer: bool = False
    # Two rows: the parts of `limits_w` that the site's other devices supply and draw. They pay no rent.
    own_flows_w: PowerVector | None = None
    # Before rules version 4: whether the two prices only bounded the site's marginal cost.
    is_price_range: bool = False
    # With several grids, the two prices above are the widest. An offer uses these steps before them.
    offer_steps: Annotated[tuple[OfferStep, ...], Meta(max_length=MAX_OFFER_STEP_COUNT)] = ()
    outage: GridOutage | None = None
    # The surcharge on a flow beyond `limits_w`, up to the site's connection. With 0, no plan passes them.
    excess_price_micros_per_kwh: Annotated[int, Meta(ge=0, le=MAX_PRICE_MICROS_PER_KWH)] = 0


class UtilityInvoice(Record, frozen=True, tag=32):
    """One validator owner's record of the utility's invoice. It takes effect as a PaymentBatch does."""

    # Increases with each record of its signer, so that the latest counts.
    sequence: Counter
    site: Index
    first_interval: Counter
    end_interval: Counter
    # What the connection has imported, and what that has cost without the peak charge.
    import_wh: Counter
    import_cost_micros: _Amount
    # Without the charge on the holder's own base peak.
    peak_charge_micros: Annotated[int, Meta(ge=0, le=MAX_PAYMENT_MICROS)]
    # What it has exported, and what the utility has paid for that.
    export_wh: Counter = 0
    export_credit_micros: _Amount = 0


# The signer and `sequence` of a UtilityInvoice.
InvoiceRecord = tuple[PublicKey, Counter]
