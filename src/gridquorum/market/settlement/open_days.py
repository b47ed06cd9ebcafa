"""The days that are not final yet: their readings, their terms, and when each one's final run starts.

Days become final in order. A day's run starts once every meter has reported two hours beyond it, or at its
deadline. A reading that arrives after that can still bring late energy into a later day.
"""

from collections.abc import Iterable, Sequence
from typing import Final

import numpy as np
from msgspec import field
from msgspec.structs import replace

from gridquorum.market.core.packed_tables import read_rows
from gridquorum.market.core.postings import Posting
from gridquorum.market.metering import pages as page_rules
from gridquorum.market.metering.installations import (
    NEVER_MS,
    Anchors,
    Installations,
    NewMeter,
    append_rows,
    create_installations,
    end_installation,
)
from gridquorum.market.metering.network import MeterNetwork
from gridquorum.market.metering.pages import ReadingPage
from gridquorum.market.metering.validation import MAX_GLITCH_INTERVAL_COUNT
from gridquorum.market.metering.window import Window
from gridquorum.market.reconciliation.day_validation import MeterHistory, start_validation
from gridquorum.market.settlement.final_run import (
    MAX_STEP_METER_COUNT,
    FinalOutput,
    FinalRun,
    History,
    advance_run,
    start_run,
)
from gridquorum.market.settlement.interval_terms import IntervalTerms
from gridquorum.market.settlement.pools import merge_postings
from gridquorum.market.topology.feeder_tree import ROOT
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.units import DAY_MS, HORIZON, INTERVAL_MS, MARKET_COUNT, Int64Array

# One more than the window of a run, so that a reading of the window that another has overtaken still counts.
REPORTED_INTERVAL_COUNT: Final = MAX_GLITCH_INTERVAL_COUNT + 1
# After a long halt, the meters have this long from a day's last provisional run to deliver their queues.
MIN_DEADLINE_MS: Final = DAY_MS
# Beyond the deadline's days: the day in progress, and the one whose run is about to start.
_SPARE_DAY_COUNT: Final = 2
# Limits the delay times the number of sites, so that the open days take at most 300 MB.
MAX_DELAYED_SITE_DAY_COUNT: Final = 80_000
# Covers the 14 days for which the proposal of a join is open.
MAX_PAST_PRICE_COUNT: Final = 16 * HORIZON
_NO_GAPS: Final = np.zeros(0, np.int64)


class OpenDay(Record, frozen=True):
    first_interval: int
    end_interval: int
    # The lines that do not depend on its energy, such as the trades.
    postings: tuple[Posting, ...] = ()
    # Of its last provisional run, and None until then.
    network: MeterNetwork | None = None
    provisional_ms: int = 0
    # By node: the provisional value of its gap while that was in doubt, beyond the expected losses.
    gaps_micros: Int64Array = field(default_factory=_NO_GAPS.copy)


class OpenDays(Record, frozen=True):
    # Those whose run has not started. The last is incomplete.
    days: tuple[OpenDay, ...]
    installations: Installations
    # By installation: the time of its latest reading.
    reported_until_ms: Int64Array
    history: History
    # The next interval that gets its provisional run.
    next_interval: int
    pages: dict[int, ReadingPage] = field(default_factory=dict)
    # By interval, including those of `run`.
    terms: dict[int, IntervalTerms] = field(default_factory=dict)
    run: FinalRun | None = None
    # The `gaps_micros` of the day of `run`, until that run has added them to the suspense accounts.
    run_gaps_micros: Int64Array = field(default_factory=_NO_GAPS.copy)
    # The installations that have changed since the last provisional run, whose bills then show them.
    changed_installations: tuple[int, ...] = ()
    # By interval and market: the district's prices up to the first open interval.
    past_prices: Int64Array = field(default_factory=lambda: np.zeros((0, MARKET_COUNT), np.int64))

    @property
    def first_open_interval(self) -> int:
        return self.days[0].first_interval

    def read_rows(self, interval: int, sites: Int64Array) -> Int64Array | None:
        """Return the scheduled power of `sites`; None unless `interval` is settled, open and planned."""
        terms = self.terms.get(interval)
        return read_rows(terms.plan.rows_w, sites) if terms and terms.plan.rows_w.row_count else None


def create_open_days(
    meters: Sequence[NewMeter], first_interval: int, first_day_count: int = HORIZON
) -> OpenDays:
    """The first day has `first_day_count` intervals, so that the later ones can end with a billing period."""
    if not 0 < first_day_count <= HORIZON:
        raise ValueError(f"`first_day_count` = {first_day_count} is not between 1 and {HORIZON}")
    installations, anchors = create_installations(meters)
    days = (OpenDay(first_interval, first_interval + first_day_count),)
    return OpenDays(
        days, installations, 0 * installations.starts_ms, History(MeterHistory(anchors)), first_interval
    )


def install_meter(old: OpenDays, meter: NewMeter) -> OpenDays:
    """Add an installation, with the next index. Its energy in final days becomes late energy."""
    installations, anchors = create_installations([meter])
    if (past_count := old.first_open_interval - meter.start_ms // INTERVAL_MS) > 0:
        anchors = _estimate_final_days(old, anchors, past_count)
    meters = replace(old.history.meters, anchors=append_rows(old.history.meters.anchors, anchors))
    return replace(
        _record_change(old, len(old.reported_until_ms)),
        installations=append_rows(old.installations, installations),
        reported_until_ms=np.append(old.reported_until_ms, 0),
        history=replace(old.history, meters=meters),
    )


def remove_meter(
    old: OpenDays, installation: int, end_ms: int, closing_registers_wh: Sequence[int] | None
) -> OpenDays:
    _check_open_time(old, end_ms)
    # Some open time has to take what the closing registers have beyond the final days.
    end_ms = max(end_ms, old.first_open_interval * INTERVAL_MS + 1)
    return replace(
        _record_change(old, installation),
        installations=end_installation(old.installations, installation, end_ms, closing_registers_wh),
    )


def record_opening(old: OpenDays, installation: int, registers_wh: Sequence[int]) -> OpenDays:
    """No final run has had a reading of `installation`."""
    anchors = old.history.meters.anchors
    opening_wh, anchors_wh = old.installations.opening_registers_wh.copy(), anchors.registers_wh.copy()
    opening_wh[installation].flat = anchors_wh[installation].flat = registers_wh
    meters = replace(old.history.meters, anchors=replace(anchors, registers_wh=anchors_wh))
    return replace(
        _record_change(old, installation),
        installations=replace(old.installations, opening_registers_wh=opening_wh),
        history=replace(old.history, meters=meters),
    )


def get_delay_day_count(topology: Topology) -> int:
    delay_day_count = topology.members.parameters.billing.final_run_delay_day_count
    return min(delay_day_count, max(MAX_DELAYED_SITE_DAY_COUNT // topology.site_count, 1))


def sum_open_gaps(days: OpenDays, node_count: int) -> Int64Array:
    """Return by node the value of the gap that is in its suspense account or not final yet."""
    parts = days.history.suspense.balances_micros.sum(1), days.run_gaps_micros
    return _sum_padded([*parts, *(day.gaps_micros for day in days.days)], node_count)


def get_end_interval(days: OpenDays, delay_day_count: int) -> int:
    """Return the first interval that has no room yet. Its provisional run has to wait."""
    return days.first_open_interval + (delay_day_count + _SPARE_DAY_COUNT) * HORIZON


def add_readings(old: OpenDays, installations: Int64Array, readings: Int64Array) -> OpenDays:
    """`readings` has the columns of `pages.py`. After a long halt, the pages reach up to the block's time."""
    reported_until_ms = old.reported_until_ms.copy()
    np.maximum.at(reported_until_ms, installations, readings[:, page_rules.TIME_MS])
    table = old.installations
    is_first = (old.reported_until_ms[installations] == 0) & (table.page_bases_wh[installations, 0, 0] < 0)
    if is_first.any():
        table = replace(table, page_bases_wh=table.page_bases_wh.copy())
        new_installations, rows = np.unique(installations[is_first], return_index=True)
        bases_wh = table.page_bases_wh.reshape(len(reported_until_ms), -1)
        bases_wh[new_installations] = readings[is_first][rows, page_rules.REGISTERS_WH]
    bases_wh = table.page_bases_wh[installations]
    pages = page_rules.add_readings(old.pages, old.first_open_interval, installations, readings, bases_wh)
    return replace(old, installations=table, pages=pages, reported_until_ms=reported_until_ms)


def record_interval(
    old: OpenDays,
    network: MeterNetwork,
    terms: IntervalTerms,
    postings: Sequence[Posting],
    time_ms: int,
    gaps_micros: Int64Array = _NO_GAPS,
) -> OpenDays:
    """Freeze `old.next_interval` at its provisional run. The final run keeps its `postings`."""
    *days, day = old.days
    day = replace(
        day,
        postings=merge_postings((*day.postings, *postings), network.site_count),
        gaps_micros=_sum_padded((day.gaps_micros, gaps_micros), network.node_count),
    )
    if (end_interval := old.next_interval + 1) == day.end_interval:
        days.append(replace(day, network=network, provisional_ms=time_ms))
        day = OpenDay(end_interval, end_interval + HORIZON)
    return replace(
        old,
        days=(*days, day),
        terms=old.terms | {old.next_interval: terms},
        next_interval=end_interval,
        changed_installations=(),
    )


def get_run_due_ms(days: OpenDays, delay_day_count: int) -> int:
    """Return the time from which `advance_days` has work, unless further readings bring it forward."""
    if days.run is not None:
        return 0
    day, installations = days.days[0], days.installations
    if days.next_interval < day.end_interval + REPORTED_INTERVAL_COUNT:
        return NEVER_MS
    end_ms = (day.end_interval + REPORTED_INTERVAL_COUNT) * INTERVAL_MS
    is_awaited = (installations.starts_ms < end_ms) & (
        installations.ends_ms > day.first_interval * INTERVAL_MS
    )
    if not (is_awaited & (days.reported_until_ms < installations.ends_ms.clip(max=end_ms))).any():
        return 0
    deadline_ms = day.end_interval * INTERVAL_MS + delay_day_count * DAY_MS
    return max(deadline_ms, day.provisional_ms + MIN_DEADLINE_MS)


def is_run_due(days: OpenDays, time_ms: int, delay_day_count: int) -> bool:
    return time_ms >= get_run_due_ms(days, delay_day_count)


def is_run_overdue(days: OpenDays, delay_day_count: int) -> bool:
    """Whether the provisional runs would have to wait for it within half a day."""
    return days.next_interval + HORIZON // 2 >= get_end_interval(days, delay_day_count)


def advance_days(
    old: OpenDays, network: MeterNetwork, meter_count: int = MAX_STEP_METER_COUNT
) -> tuple[OpenDays, FinalOutput]:
    """Start the oldest day's run, or do its next step. `is_run_due` holds, and `network` is today's."""
    if old.run is None:
        return _start_day(old, network), FinalOutput()
    window = old.run.validation.window
    terms = [old.terms[window.first_interval + index] for index in window.indexes]
    run, history, output = advance_run(old.run, old.history, terms, meter_count)
    if output.summary is None:
        gaps_micros = _NO_GAPS if run.summary else old.run_gaps_micros
        return replace(old, run=run, history=history, run_gaps_micros=gaps_micros), output
    open_terms = {
        interval: item for interval, item in old.terms.items() if interval >= old.first_open_interval
    }
    return replace(old, run=None, history=history, terms=open_terms), output


def _start_day(old: OpenDays, network: MeterNetwork) -> OpenDays:
    day, window = (
        old.days[0],
        Window(old.first_open_interval, old.days[0].end_interval - old.first_open_interval),
    )
    end_interval = window.first_interval + len(window.indexes)
    has_later_reading = old.reported_until_ms >= (end_interval + 1) * INTERVAL_MS
    pages = page_rules.limit_pages(old.pages, end_interval, np.flatnonzero(has_later_reading))
    validation = start_validation(_rewind_network(old, network, window), old.installations, window, pages)
    open_pages = {interval: page for interval, page in old.pages.items() if interval >= day.end_interval}
    run = start_run(validation, old.history, day.postings)
    prices = np.vstack((old.past_prices, _read_prices(old, range(day.first_interval, day.end_interval))))
    return replace(
        old,
        days=old.days[1:],
        pages=open_pages,
        run=run,
        run_gaps_micros=day.gaps_micros,
        past_prices=prices[-MAX_PAST_PRICE_COUNT:],
    )


def _estimate_final_days(days: OpenDays, anchors: Anchors, interval_count: int) -> Anchors:
    """The last `interval_count` final intervals have billed nothing, so their energy is late energy."""
    # An upgrade from rules 4 may have found no past prices.
    prices = days.past_prices[-interval_count:] if len(days.past_prices) else _read_prices(days, days.terms)
    return replace(
        anchors,
        is_estimated=~anchors.is_estimated,
        price_sums=prices.sum(0)[None],
        price_counts=anchors.price_counts + len(prices),
    )


def _read_prices(days: OpenDays, intervals: Iterable[int]) -> Int64Array:
    rows = [read_rows(days.terms[interval].plan.prices, np.array([ROOT])) for interval in intervals]
    return np.array(rows, np.int64).reshape(-1, MARKET_COUNT)


def _rewind_network(days: OpenDays, network: MeterNetwork, window: Window) -> MeterNetwork:
    """Return the oldest day's network, with the sites whose later join names a time within it."""
    old, installations = days.days[0].network or network, days.installations
    site_count = 1 + int(installations.sites[installations.starts_ms < window.end_ms].max(initial=0))
    added = slice(old.site_count, site_count)
    return replace(
        old,
        parents=np.concatenate((old.parents, network.parents[old.node_count :])),
        site_nodes=np.vstack((old.site_nodes, network.site_nodes[added])),
        connections_w=np.vstack((old.connections_w, network.connections_w[added])),
    )


def _sum_padded(parts: Sequence[Int64Array], length: int) -> Int64Array:
    sums = np.zeros(length, np.int64)
    for part in parts:
        sums[: len(part)] += part
    return sums


def _record_change(days: OpenDays, installation: int) -> OpenDays:
    return replace(days, changed_installations=tuple(sorted({*days.changed_installations, installation})))


def _check_open_time(days: OpenDays, time_ms: int) -> None:
    if time_ms < days.first_open_interval * INTERVAL_MS:
        raise ValueError(
            f"`time_ms` = {time_ms} precedes the first open interval, {days.first_open_interval}"
        )
