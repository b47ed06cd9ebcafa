"""The demo's live progress and summary."""

import datetime
from collections.abc import Callable
from zoneinfo import ZoneInfo

from rich import box
from rich.console import Console
from rich.status import Status
from rich.table import Column, Table
from rich.text import Text

from gridquorum.protocol.blocks import Header
from gridquorum.simulation.founding import District
from gridquorum.simulation.launcher.options import RunListener
from gridquorum.simulation.progress import describe_solve
from gridquorum.simulation.report import Report, SolveReport


class LiveListener(RunListener):
    def __init__(self, status: Status, timezone: ZoneInfo, on_ready: Callable[[], None]) -> None:
        self._status, self._timezone, self._on_ready = status, timezone, on_ready

    def handle_district(self, district: District) -> None:
        self._on_ready()

    def handle_message(self, text: str) -> None:
        self._status.console.print(Text(text, "yellow" if text.startswith(("started", "ended")) else "dim"))

    def handle_solve(self, solve: SolveReport) -> None:
        self._status.console.print(Text(describe_solve(solve), "red" if solve.failure else "green"))

    def handle_header(self, header: Header) -> None:
        time = datetime.datetime.fromtimestamp(header.context.time_ms // 1000, self._timezone)
        activity = "metering"
        if solve := header.outcome.open_solve:
            activity = f"solve {solve.solve}  round {solve.round:3}"
            if solve.round > 1:
                activity += f"  imbalance {solve.max_imbalance_w / 1000:10,.1f} kW"
        self._status.update(Text(f"{time:%H:%M:%S}  height {header.context.height:4}  {activity}", "bold"))


def print_summary(console: Console, report: Report) -> None:
    names = ("Minute", "Rounds", "Bids", "Seconds", "Imbalance kW")
    table = Table(
        "Solve",
        "Trigger",
        "Outcome",
        *(Column(name, justify="right") for name in names),
        box=box.SIMPLE_HEAD,
        pad_edge=False,
        padding=(0, 0, 0, 1),
    )
    for solve in report.solves:
        table.add_row(
            str(solve.solve),
            solve.trigger,
            solve.outcome,
            f"{solve.start_minute:.1f}",
            str(solve.round_count),
            f"{solve.submission_count:,}",
            f"{solve.duration_seconds:.2f}",
            f"{solve.max_imbalance_kw:.1f}",
        )
    console.print(table)
    account = report.balancing_account["electricity"]
    console.print(
        f"Drift was {account['drift_kwh']:z,.0f} kWh: {account['repaid_kwh']:z,.0f} repaid (the grid's meter "
        f"shows {account['grid_repaid_kwh']:z,.0f}), {account['scheduled_kwh']:z,.0f} scheduled, "
        f"{account['carried_kwh']:z,.0f} carried, {account['written_off_kwh']:z,.0f} written off."
    )
    console.print(
        f"{len(report.validators)} validators served identical blocks at all "
        f"{report.validators[0].height:,} heights."
    )
