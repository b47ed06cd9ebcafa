"""Reads and describes the flags that concern one site."""

from dataclasses import dataclass

from gridquorum.client import ReadError, VerifyingReader
from gridquorum.config.times import format_offset_time
from gridquorum.market.reconciliation.findings import RULE_DISTRICT_GAP
from gridquorum.protocol.blocks import Header
from gridquorum.protocol.members import Members
from gridquorum.protocol.outcome import Flag, Rejection


@dataclass
class RaisedFlag:
    height: int
    time_ms: int
    flag: Flag
    # The site's entries that the same block rejected.
    rejections: list[Rejection]
    closed_height: int | None = None

    @classmethod
    def from_header(cls, header: Header, flag: Flag, site: int | None) -> "RaisedFlag":
        rejections = [item for item in header.outcome.rejections if site is not None and item.site == site]
        return cls(header.context.height, header.context.time_ms, flag, rejections)


class FlagReader:
    def __init__(self, reader: VerifyingReader, members: Members, site: int) -> None:
        self._reader, self._site = reader, site
        paths = map(members.list_feeder_path, members.get_site_feeders(members.sites[site]))
        self._feeders = {feeder for path in paths for feeder in path}

    async def read_flags(
        self, first_height: int, height: int, has_case: bool
    ) -> tuple[list[RaisedFlag], int]:
        """Go back from `height`. With `has_case` the bills show a case, which may precede `first_height`.

        Also return the height at which the search for that has failed, or 0.
        """
        headers = []
        while height >= first_height:
            headers.append((await self._reader.read_header(height)).value)
            height = headers[-1].outcome.previous_flag_height
        earlier_headers: list[Header] = []
        closed_cases: set[int] = set()
        has_case &= not any(
            flag.case and self._concerns_site(flag) for item in headers for flag in item.outcome.flags
        )
        unreadable_height = 0
        try:
            while has_case and height and not earlier_headers:
                header = (await self._reader.read_header(height)).value
                closed_cases.update(header.outcome.closed_cases)
                cases = {
                    flag.case for flag in header.outcome.flags if flag.case and self._concerns_site(flag)
                }
                earlier_headers += [header] if cases - closed_cases else []
                height = header.outcome.previous_flag_height
        except ReadError:  # The height that raised it may have been moved.
            unreadable_height = height
        flags: list[RaisedFlag] = []
        for header in earlier_headers:
            self._record_flags(header, flags)
        flags = [raised for raised in flags if raised.flag.case and raised.flag.case not in closed_cases]
        for header in reversed(headers):
            self._record_flags(header, flags)
        return flags, unreadable_height

    def _concerns_site(self, flag: Flag) -> bool:
        is_on_feeder = flag.site is None and flag.feeder in self._feeders
        return flag.site == self._site or is_on_feeder or flag.rule == RULE_DISTRICT_GAP

    def _record_flags(self, header: Header, flags: list[RaisedFlag]) -> None:
        outcome, context = header.outcome, header.context
        for flag in outcome.flags:
            if self._concerns_site(flag):
                flags.append(RaisedFlag.from_header(header, flag, self._site))
        for raised in flags if outcome.closed_cases else ():
            if raised.flag.case in outcome.closed_cases:
                raised.closed_height = context.height


def describe_flag(raised: RaisedFlag) -> str:
    flag = raised.flag
    party = "the district" if flag.feeder is None else "the site's feeder"
    party = party if flag.site is None else "the site"
    parts = [f"{flag.rule} against {party} at height {raised.height} ({format_offset_time(raised.time_ms)})"]
    if flag.numbers:
        parts.append(", ".join(f"{name} = {value}" for name, value in flag.numbers))
    if flag.heights:
        parts.append(f"evidence at heights {flag.heights[0]} to {flag.heights[1]}")
    parts += [
        f"entry {item.entry_index} rejected as {item.reason.name.lower()}" for item in raised.rejections
    ]
    clearance = f"clears by {flag.clearance.name.lower().replace('_', ' ')}"
    status = clearance if raised.closed_height is None else f"closed at height {raised.closed_height}"
    return "; ".join([*parts, f"case {flag.case}, {status}" if flag.case else status])
