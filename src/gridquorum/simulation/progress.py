"""A run's progress as lines of text."""

from gridquorum.simulation.launcher.options import RunListener
from gridquorum.simulation.report import SolveReport

MAX_PRINTED_SITE_COUNT = 3


def describe_solve(solve: SolveReport) -> str:
    text = (
        f"solve {solve.solve} ({solve.trigger}, minute {solve.start_minute:.1f}): {solve.outcome}, "
        f"{solve.round_count} rounds, {solve.duration_seconds:.2f} s"
    )
    if failure := solve.failure:
        location = f"{failure.imbalance_kw:+,.1f} kW of {failure.market} at {failure.interval_start}"
        location += f", beyond the limit of feeder {failure.feeder}" if failure.feeder else ""
        names = f"; names {', '.join(failure.site_ids[:MAX_PRINTED_SITE_COUNT])}" if failure.site_ids else ""
        return f"{text}; {failure.cause}: {location}{names}"
    held = f", {solve.held_site_count} sites held" if solve.held_site_count else ""
    provisional = ", provisional" if solve.is_certified is False else ""
    return f"{text}, imbalance {solve.max_imbalance_kw:.1f} kW{held}{provisional}"


class PrintingListener(RunListener):
    def handle_message(self, text: str) -> None:
        print(text, flush=True)

    def handle_solve(self, solve: SolveReport) -> None:
        self.handle_message(describe_solve(solve))
