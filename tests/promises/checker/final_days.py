"""Every replica serves the same final bills, which come in time, and whose lines follow from their energy."""

from collections import Counter, defaultdict, namedtuple

from msgspec.msgpack import decode

from tests.promises.checker import lines, wire
from tests.promises.checker.bills import has_blackout
from tests.promises.checker.wire import INTERVAL_MS

# A final run waits until every meter has reported this far beyond its day.
REPORTED_INTERVAL_COUNT = 8
# A run that is due has ended once the blocks' times have reached this many further intervals.
MAX_RUN_INTERVAL_COUNT = 4

Pool = namedtuple("Pool", "amount_micros total_weight_wh")
Energy = namedtuple("Energy", "metered_wh qualities late_wh late_price weight_wh loss_pools")


class FinalBill(namedtuple("FinalBill", "site first_interval energies blackout_intervals lines")):
    @property
    def name(self):
        return f"site {self.site}'s final bill from interval {self.first_interval}"

    @property
    def has_supplied(self):
        return any(min(energy.metered_wh) < 0 for energy in self.energies)


class Day(
    namedtuple(
        "Day",
        "intervals height previous_height cutoff_height rent_pool balancing_pool suspense_payments_micros "
        "account_payments_micros bills documents overruns",
        defaults=((),),
    )
):
    """`account_payments_micros` is of the balancing account and the default fund."""

    @property
    def name(self):
        return f"the day from interval {self.intervals.start}"

    def get_metered_wh(self, site, index):
        if not self.bills[site].energies:  # That of a shared limit.
            return [-sum(bill.energies[0].metered_wh[index] for bill in self.bills[:site]), 0]
        return [energy.metered_wh[index] for energy in self.bills[site].energies]


def collect_days(district, history, ledger, documents, verdict):
    """Return the days that the sites' reads make up. Each site has asked every running validator."""
    replies_by_height = defaultdict(lambda: defaultdict(set))
    for read in history["FinalBillRead"]:
        verdict.count("identical")
        replies_by_height[read.height][read.site].add(tuple(read.leaves))
    days = []
    for height, block in ledger.blocks.items():
        if not block.header.final_day or block.header.final_day[1] != height:
            continue
        replies = [replies_by_height[height][site] for site in range(len(district.sites))]
        day_leaves = {leaf for items in replies for reply in items for leaf in reply[:1]}
        leaves = [leaf for items in replies for reply in items for leaf in reply[1:]]
        if _compute_root(day_leaves) != block.header.final_day[2] or not _are_parts(*day_leaves, leaves):
            verdict.fail(
                "identical", f"the final bills that were served for height {height} are not the header's"
            )
            break
        days.append(decode_day(height, *day_leaves, leaves, documents))
    return days


def _compute_root(leaves):
    return wire.compute_merkle_root(list(map(wire.hash_leaf, leaves)))


def _are_parts(day_leaf, leaves):
    parts = decode(day_leaf)[3]
    return len(leaves) == sum(part[1] for part in parts) and all(
        _compute_root(leaves[first_site : first_site + site_count]) == root
        for first_site, site_count, _, root in parts
    )


def decode_day(height, day_leaf, leaves, documents):
    (first_interval, count, rent, balancing, suspense, *payments, overruns), *heights, _ = decode(day_leaf)
    intervals = range(first_interval, first_interval + count)
    bills = [
        FinalBill(site, interval, [Energy(*item) for item in energies], blackouts, bill_lines)
        for site, interval, energies, blackouts, bill_lines, *_ in map(decode, leaves)
    ]
    replaced = [document for document in documents if document.interval in intervals]
    return Day(
        intervals,
        height,
        *heights,
        Pool(*rent),
        Pool(*balancing),
        dict(suspense),
        payments,
        bills,
        replaced,
        overruns,
    )


def check_day_order(district, ledger, meters, documents, days, verdict):
    """Days of equal length follow each other from the founding, and each run starts when it is due."""
    first_interval, previous_height = district.first_interval, 0
    for day in (*days, None):
        intervals = range(first_interval, first_interval + wire.DAY_INTERVAL_COUNT)
        due_height = max(_find_due_height(district, ledger, meters, documents, intervals), previous_height)
        heights = range(due_height, day.height if day else len(ledger.blocks) + 1)
        if len({ledger.get_header(item).time_ms // INTERVAL_MS for item in heights}) > MAX_RUN_INTERVAL_COUNT:
            verdict.fail("billed", f"the day from interval {first_interval} is not final in time")
        if day is None:
            break
        if (day.intervals, day.previous_height) != (intervals, previous_height):
            verdict.fail("billed", f"{day.name} does not follow the previous final day")
        if not due_height <= day.cutoff_height <= day.height:
            verdict.fail(
                "billed", f"{day.name} has its cutoff at {day.cutoff_height}, and is due at {due_height}"
            )
        first_interval, previous_height = intervals.stop, day.height


def _find_due_height(district, ledger, meters, documents, intervals):
    """Return the height after the ledger's last if the day is not due yet."""
    never, end_interval = len(ledger.blocks) + 1, intervals.stop + REPORTED_INTERVAL_COUNT
    heights = {document.interval: document.height for document in documents}
    if not {intervals[-1], end_interval - 1} <= heights.keys():
        return never
    reported_height = max(
        min((item.height for item in readings.select(min_ms=end_interval * INTERVAL_MS)), default=never)
        for readings in meters.values()
    )
    day_ms = len(intervals) * INTERVAL_MS
    # After a halt, the meters have a day from the last provisional bill.
    deadline_ms = max(
        intervals.stop * INTERVAL_MS + district.final_run_delay_day_count * day_ms,
        ledger.get_header(heights[intervals[-1]]).time_ms + day_ms,
    )
    late_heights = (height for height, block in ledger.blocks.items() if block.header.time_ms >= deadline_ms)
    return max(heights[end_interval - 1], min(reported_height, next(late_heights, never)))


def check_final_lines(district, positions, days, verdict):
    """A day sums to zero. It repeats the trades, and has the own lines of each interval's final energy."""
    for day in days:
        verdict.count("billed")
        verdict.count("final days")
        payments_micros = [*day.account_payments_micros, *day.suspense_payments_micros.values()]
        if total_micros := sum(map(lines.sum_lines, day.bills)) + sum(payments_micros):
            verdict.fail("billed", f"the payments of {day.name} sum to {total_micros}")
        if day.account_payments_micros[1] != -sum(lines.sum_lines(bill, lines.DEFAULT) for bill in day.bills):
            verdict.fail("billed", f"the default fund pays other than the default lines of {day.name}")
        for site, bill in enumerate(day.bills):
            if bill[:2] != (site, day.intervals.start):
                verdict.fail("billed", f"{bill.name} has another site or interval")
            lines.check_kinds(bill, lines.FINAL_KEYS, verdict)
            expected_micros = Counter()
            for index, document in enumerate(day.documents):
                provisional, is_blackout = document.bills[site], document.interval in bill.blackout_intervals
                terms = district, document.summary, positions[document.interval], provisional
                expected_micros.update(
                    lines.compute_own_lines(*terms, day.get_metered_wh(site, index), is_blackout)
                )
                expected_micros.update({key: lines.get_amount(provisional, *key) for key in lines.KEPT_KEYS})
            for market, energy in enumerate(bill.energies):
                expected_micros[lines.CORRECTION, market] = energy.late_wh * energy.late_price // 1000
            lines.check_lines(bill, expected_micros, verdict)
        _check_blackouts(day, verdict)


def _check_blackouts(day, verdict):
    """A blackout also covers the intervals beside it. Those of the adjacent days are not judged."""
    indexes = {item - day.intervals.start for bill in day.bills for item in bill.blackout_intervals}
    for index in indexes - {0, len(day.intervals) - 1}:
        if index not in range(len(day.documents)) or not any(
            has_blackout(day.documents[item], [day.get_metered_wh(bill.site, item)[0] for bill in day.bills])
            for item in range(index - 1, index + 2)
        ):
            verdict.fail("billed", f"{day.name} has a blackout at index {index} that the meters do not show")
