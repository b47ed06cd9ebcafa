"""Reads the day-ahead prices of an ENTSO-E publication document (type A44)."""

import datetime
import math
from collections.abc import Iterator
from typing import Final
from xml.etree.ElementTree import Element, ParseError, fromstring

from gridquorum.config.text_files import quote_cell
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import HORIZON, INTERVAL_SECONDS
from gridquorum.site.forecasting.settings import DAY_AHEAD_COLUMN
from gridquorum.site.inputs.profiles import format_interval

# The platform returns at most a year.
MAX_INTERVAL_COUNT: Final = 2 * 366 * HORIZON
_INTERVAL_COUNT_BY_RESOLUTION: Final = {"PT15M": 1, "PT30M": 2, "PT60M": 4, "PT1H": 4}
_DAY_AHEAD_CONTRACT: Final = "A01"
# With this curve type, a price holds until the next point.
_VARIABLE_BLOCKS: Final = "A03"


def is_price_document(data: bytes) -> bool:
    """Whether `data` is XML. No profile file begins with a tag."""
    return data.lstrip(b"\xef\xbb\xbf \t\r\n").startswith(b"<")


def convert_price_document(source: str, data: bytes) -> bytes:
    """Return a profile file with the column `DAY_AHEAD_COLUMN`."""
    try:
        prices = _read_prices(fromstring(data.lstrip()))
    except (ParseError, ValueError, LookupError) as error:
        raise InputError(f"{source}: not a usable ENTSO-E price document ({error})") from error
    rows = (f"{format_interval(interval)},{prices[interval] / 1000:.9f}\n" for interval in sorted(prices))
    return f"timestamp,{DAY_AHEAD_COLUMN}\n{''.join(rows)}".encode()


def _read_prices(root: Element) -> dict[int, float]:
    """Return the price per MWh by interval."""
    if reason := root.findtext("{*}Reason/{*}text"):
        raise ValueError(f"the platform answered {quote_cell(reason)}")
    if (kind := _get_text(root, "type")) != "A44":
        raise ValueError(f"its `type` is {quote_cell(kind)}; expected A44")
    all_series = [
        series
        for series in root.iterfind("{*}TimeSeries")
        if _get_text(series, "contract_MarketAgreement.type", _DAY_AHEAD_CONTRACT) == _DAY_AHEAD_CONTRACT
    ]
    if not all_series:
        raise ValueError("it has no day-ahead prices")
    for tag in ("in_Domain.mRID", "currency_Unit.name"):
        if len({_get_text(series, tag) for series in all_series}) > 1:
            raise ValueError(f"its series differ in `{tag}`; request one bidding zone")
    # By interval: the auction's number, the resolution and the price.
    choices: dict[int, tuple[int, int, float]] = {}
    total_count = 0
    for series in all_series:
        if (unit := _get_text(series, "price_Measure_Unit.name")).upper() != "MWH":
            raise ValueError(f"its prices are per {quote_cell(unit)}; expected MWH")
        # Where a zone has two auctions, the coupled market's comes first.
        auction = int(_get_text(series, "classificationSequence_AttributeInstanceComponent.position", "1"))
        for period in series.iterfind("{*}Period"):
            for interval, width, price in _iterate_prices(period, _get_text(series, "curveType", "A01")):
                if (total_count := total_count + 1) > MAX_INTERVAL_COUNT:
                    raise ValueError(f"it has over {MAX_INTERVAL_COUNT:,} quarter-hours")
                known = choices.setdefault(interval, (auction, width, price))
                if known[:2] == (auction, width) and known[2] != price:
                    raise ValueError(f"it has two prices for {format_interval(interval)}")
                choices[interval] = min(known, (auction, width, price))
    if not choices:
        raise ValueError("it has no day-ahead prices")
    for interval in sorted(choices)[:-1]:
        if interval + 1 not in choices:
            raise ValueError(f"it has no price for {format_interval(interval + 1)}")
    return {interval: choice[2] for interval, choice in choices.items()}


def _iterate_prices(period: Element, curve_type: str) -> Iterator[tuple[int, int, float]]:
    """Yield each interval, the resolution in intervals, and the price."""
    start, end = (_parse_interval(_get_text(period, f"timeInterval/{{*}}{tag}")) for tag in ("start", "end"))
    resolution = _get_text(period, "resolution")
    if (width := _INTERVAL_COUNT_BY_RESOLUTION.get(resolution)) is None:
        raise ValueError(f"its `resolution` is {quote_cell(resolution)}; expected PT15M, PT30M or PT60M")
    prices = {}
    for point in period.iterfind("{*}Point"):
        if (position := int(_get_text(point, "position"))) in prices:
            raise ValueError(f"a period has the `position` {position} twice")
        prices[position] = float(_get_text(point, "price.amount"))
    price = math.nan
    for interval in range(start, end):
        position = (interval - start) // width + 1
        price = prices.get(position, price if curve_type == _VARIABLE_BLOCKS else math.nan)
        if not math.isfinite(price):
            raise ValueError(f"it has no price for {format_interval(interval)}")
        yield interval, width, price


def _parse_interval(text: str) -> int:
    time = datetime.datetime.fromisoformat(text)
    if time.tzinfo is None or time.timestamp() % INTERVAL_SECONDS:
        raise ValueError(f"{quote_cell(text)} is not a quarter-hour with a time zone")
    return int(time.timestamp()) // INTERVAL_SECONDS


def _get_text(element: Element, tag: str, default: str | None = None) -> str:
    if (text := element.findtext(f"{{*}}{tag}", default)) is None:
        raise ValueError(f"an element `{tag.replace('{*}', '')}` is missing")
    return text.strip()
