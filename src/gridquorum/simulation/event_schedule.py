"""When a scenario's events begin and end in a run that has only simulated time."""

from gridquorum.protocol.outcome import Outcome
from gridquorum.protocol.units import MINUTE_MS
from gridquorum.simulation.events import Event
from gridquorum.simulation.scenario import Scenario


class EventSchedule:
    """`duration_seconds` counts simulated seconds, since such a run has no wall clock."""

    def __init__(self, scenario: Scenario) -> None:
        self._scenario = scenario
        self._awaiting_round: list[Event] = []
        # The time of each start (True) and end (False) that is known.
        self._changes: list[tuple[int, bool, Event]] = []
        for event in scenario.events:
            self.add_event(event)

    def add_event(self, event: Event) -> None:
        if event.at_minute is None:
            self._awaiting_round.append(event)
        else:
            self._changes.append((self._scenario.convert_minute_to_ms(event.at_minute), True, event))

    def get_next_time_ms(self) -> int | None:
        return min((time_ms for time_ms, _, _ in self._changes), default=None)

    def observe_outcome(self, outcome: Outcome, time_ms: int) -> None:
        """Make the events due whose round has opened, or whose solve has ended before that round."""
        solve, solve_end = outcome.open_solve, outcome.solve_end
        for event in list(self._awaiting_round):
            is_open = solve is not None and (solve.solve, solve.round) == (event.at_solve, event.at_round)
            if is_open or (solve_end is not None and solve_end.solve == event.at_solve):
                self._awaiting_round.remove(event)
                self._changes.append((time_ms, True, event))

    def pop_changes(self, time_ms: int) -> list[tuple[Event, bool]]:
        """Return each event that starts (True) or ends (False) by `time_ms`."""
        due = [(event, is_start) for due_ms, is_start, event in self._changes if due_ms <= time_ms]
        self._changes = [change for change in self._changes if change[0] > time_ms]
        for event, is_start in due:
            duration_ms = round(
                (event.duration_minutes or 0) * MINUTE_MS + (event.duration_seconds or 0) * 1000
            )
            if is_start and duration_ms:
                self._changes.append((time_ms + duration_ms, False, event))
        return due
