"""Turns the traces of a run into a table with a row for each phase of a round."""

import itertools
from collections import Counter, defaultdict
from typing import NamedTuple

import numpy as np

from benchmarks.timeline.trace import RECORD, Activity, Event

VALIDATOR_PHASES = {
    Event.BATCH_SENT: "Validator: its sites' bids relayed",
    Event.BIDS_COLLECTED: "Validator: all bids received",
    Event.EXECUTED: "Validator: proposal received and executed",
    Event.VOTE_SENT: "Validator: vote synced and sent",
}
OPENING = "Validator: round opened"
REQUEST = "Sites: first request received"
ANSWER = "Sites: last bid sent"
CLOSING = "Validator: next round opened"
ROWS = "Sites: rows held, from the solve's last block"
PHASES = (OPENING, REQUEST, ANSWER, *VALIDATOR_PHASES.values(), CLOSING, ROWS)


class Span(NamedTuple):
    process: str
    end_ms: float
    # By Activity. Phases that begin in another process have none.
    spent_ms: np.ndarray | None = None


def list_validator_rounds(records):
    """Yield each round's records, from its opening to that of the next one."""
    openings = np.flatnonzero(records["event"] == Event.ROUND_OPENED)
    for start, end in itertools.pairwise(openings):
        if records[start]["solve"]:
            yield records[start : end + 1]


def add_validator_spans(spans, process, records):
    for part in list_validator_rounds(records):
        phases = spans[int(part[0]["solve"]), int(part[0]["round"])]
        phases[OPENING].append(Span(process, part[0]["time_ms"]))
        ends = {event: np.flatnonzero(part["event"] == event) for event in VALIDATOR_PHASES}
        # Later batches carry late bids and readings.
        ends[Event.BATCH_SENT] = ends[Event.BATCH_SENT][:1]
        indexes = [0, *(found.max(initial=0) for found in ends.values()), len(part) - 1]
        marks = part[np.maximum.accumulate(indexes)]
        spent_ms = np.diff(marks["totals_ms"], axis=0)
        for phase, mark, spent in zip(
            (*VALIDATOR_PHASES.values(), CLOSING), marks[1:], spent_ms, strict=True
        ):
            phases[phase].append(Span(process, mark["time_ms"], spent))


def add_site_spans(spans, process, records):
    last_records = {
        (record["event"], int(record["solve"]), int(record["round"])): record for record in records
    }
    for (event, *round_id), record in last_records.items():
        phases = spans[tuple(round_id)]
        if event == Event.REQUEST_RECEIVED:
            phases[REQUEST].append(Span(process, record["time_ms"]))
        elif event == Event.ROW_HELD:
            phases[ROWS].append(Span(process, record["time_ms"]))
        elif (request := last_records.get((Event.REQUEST_RECEIVED, *round_id))) is not None:
            phases[ANSWER].append(
                Span(process, record["time_ms"], record["totals_ms"] - request["totals_ms"])
            )


def collect_samples(trace_paths, first_solve):
    """Return for each phase a list of rounds, each with its spans in the order of their ends."""
    spans = defaultdict(lambda: defaultdict(list))
    for path in trace_paths:
        add_spans = add_validator_spans if path.stem.startswith("validator") else add_site_spans
        add_spans(spans, path.stem, np.fromfile(path, RECORD))
    last_rounds = {solve: number for solve, number in sorted(spans) if spans[solve, number][OPENING]}
    samples = defaultdict(list)
    for (solve, number), phases in spans.items():
        origins = phases[OPENING] if number else spans.get((solve, last_rounds.get(solve)), {}).get(CLOSING)
        if solve >= first_solve and origins:
            origin_ms = min(span.end_ms for span in origins)
            for phase, items in phases.items():
                shifted = [span._replace(end_ms=span.end_ms - origin_ms) for span in items]
                samples[phase] += [sorted(shifted, key=lambda span: span.end_ms)] if items else []
    return samples


def count_early(spans):
    return int(np.ceil(0.9 * len(spans)))


def describe_tail(rounds):
    """What the last process did for longer than the others, and how often it was the same process."""
    process, count = Counter(spans[-1].process for spans in rounds).most_common(1)[0]
    text = f"{process} in {count / len(rounds):.0%}"
    if rounds[0][0].spent_ms is None:
        return text
    others = [spans[: count_early(spans)] for spans in rounds]
    excess_ms = np.mean([spans[-1].spent_ms for spans in rounds], axis=0)
    excess_ms -= np.mean([np.mean([span.spent_ms for span in spans], axis=0) for spans in others], axis=0)
    lag_ms = np.mean([spans[-1].end_ms for spans in rounds])
    lag_ms -= np.mean([np.mean([span.end_ms for span in spans]) for spans in others])
    causes = {activity.name.lower().replace("_", " "): excess_ms[activity] for activity in Activity}
    causes["began late"] = lag_ms - excess_ms.sum()
    largest = sorted(causes, key=causes.get, reverse=True)[:2]
    return f"{', '.join(f'{cause} {causes[cause]:+.1f}' for cause in largest)}; {text}"


def format_table(samples):
    activities = [activity.name.lower().replace("_", " ").capitalize() for activity in Activity]
    rows = [["Phase, mean ms", "Half", "90%", "Last", *activities, "Why the last was last"]]
    rows.append(["---"] * len(rows[0]))
    for phase in filter(samples.get, PHASES):
        rounds = samples[phase]
        ranks = [(spans[(len(spans) - 1) // 2], spans[count_early(spans) - 1], spans[-1]) for spans in rounds]
        figures = list(np.mean([[span.end_ms for span in spans] for spans in ranks], axis=0))
        if rounds[0][0].spent_ms is not None:
            early = [span.spent_ms for spans in rounds for span in spans[: count_early(spans)]]
            figures += list(np.mean(early, axis=0))
        cells = [f"{max(figure, 0):.1f}" for figure in figures]
        rows.append([phase, *cells, *[""] * (3 + len(Activity) - len(cells)), describe_tail(rounds)])
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)


def describe_rounds(samples):
    durations_ms = [spans[0].end_ms for spans in samples[CLOSING]]
    median_ms, tail_ms = np.percentile(durations_ms, (50, 99), method="inverted_cdf")
    spent_ms = defaultdict(float)
    for phase in (*VALIDATOR_PHASES.values(), CLOSING):
        for span in (span for spans in samples[phase] for span in spans):
            spent_ms[span.process] += span.spent_ms[[Activity.COMPUTING, Activity.SENDING]].sum()
    least, typical, most = np.percentile(list(spent_ms.values()), (0, 50, 100)) / len(durations_ms)
    return (
        f"{len(durations_ms)} rounds: mean {np.mean(durations_ms):.0f} ms, p50 {median_ms:.0f}, "
        f"p99 {tail_ms:.0f}. "
        f"A validator's event loop uses {typical:.0f} ms of CPU time a round ({least:.0f} to {most:.0f})."
    )
