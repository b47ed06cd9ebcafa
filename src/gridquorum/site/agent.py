"""Connects an agent core to the validators.

Together with `AgentCore`, it keeps these rules:

- It begins to answer only the latest finalized or early request, and only after adopting the row in force. A
  slow optimizer's result is still signed if later rounds have opened meanwhile. It answers a request once.
- It syncs a solve's number before it signs that solve's first bid. After a restart it skips the rest of that
  solve. It also skips a solve in which the ledger has a bid that this run did not sign.
- It signs no vector that fails the validators' convexity check.
- It adopts the plan behind its published bid, or the nearest feasible plan if it was held. It adopts only the
  intervals that the schedule binds. Until the next block has said which those are, it goes by its own clock.
- It submits a fallback at the start. It recomputes the fallback hourly and after `request_solve()`, and
  replaces it if the mean change in a market exceeds 2% of the connection's width. A grid connection's
  fallback follows every schedule.
- Inputs are frozen for a solve. After changing the planner's inputs, call `request_solve()`. If a device
  has failed, that request withdraws the site's bids.
- Its sequence numbers start from the clock. If the ledger has a higher one, it continues from there, and
  signs its latest entry of that type again.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable
from functools import partial
from typing import Final

from gridquorum.client import QueueFullError, SiteClient, SubmitResult, VerifiedRequest, VerifiedRow, Verifier
from gridquorum.health.problems import Problem, ProblemCode
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.members import Members
from gridquorum.protocol.payloads import Fallback, SolveRequest
from gridquorum.protocol.payments import Tariff
from gridquorum.site.agent_core import AgentCore
from gridquorum.site.agent_store import SolveRecorder
from gridquorum.site.rejections import Rejections

# The delay lets other agents of the process receive their rows before this one builds problems.
PREPARATION_DELAY_S: Final = 0.05

RowCallback = Callable[[VerifiedRow], None]

_logger: Final = logging.getLogger(__name__)


class PlanPendingError(Exception):
    """The planner has no result yet, and will have `resume_planning` called."""


class SiteAgent:
    """Runs from its creation, inside a running event loop, until `close`.

    `on_row` is called when the site holds a new verified row, and `on_adoption` when the row binds and the
    planner's set-points follow it. An error, such as a failed sync, goes to the loop's exception handler.
    """

    def __init__(
        self,
        core: AgentCore,
        verifier: Verifier,
        on_row: RowCallback | None = None,
        on_adoption: RowCallback | None = None,
        recorder: SolveRecorder | None = None,
        may_have_signed: bool = False,
    ) -> None:
        """Set `may_have_signed` if the core's store can be older than the site's latest bid."""
        self._may_have_signed = may_have_signed
        self.core = core
        self.client = SiteClient(
            verifier, core.key, core.site, self._handle_change, accepts_early_requests=True
        )
        self._on_row, self._on_adoption = on_row, on_adoption
        self._recorder = recorder or SolveRecorder(core.store)
        self._loop = asyncio.get_running_loop()
        self._latest_row: VerifiedRow | None = None
        self._handled_row: VerifiedRow | None = None
        # The request that the planner has no result for yet.
        self._pending_request: VerifiedRequest | None = None
        self._logged_target = (0, 0)
        self._latest_entries: dict[type, Entry] = {}
        self._waiting_entries: dict[type, Entry] = {}
        self._rejections = Rejections()
        self._is_recording = self._is_closed = False
        self._loop.call_soon(self._prepare_next_solve)

    @property
    def is_row_pending(self) -> bool:
        """Whether the site holds a row that its set-points do not follow yet."""
        return self.client.row is not None and self.client.row.row is not self.core.row

    def list_problems(self) -> list[Problem]:
        problems = self._rejections.list_problems(self.client.row)
        return (
            [*problems, Problem.from_code(ProblemCode.ENTRY_QUEUE_FULL)]
            if self._waiting_entries
            else problems
        )

    def poll(self) -> None:
        """Call after each input to the controller, and about once a second."""
        self.core.advance_time()
        self._submit_waiting_entries()
        header, is_connected = self.client.header, self.client.links.relay is not None
        # A row that is about to be adopted may show that the site needs no solve.
        is_ready = is_connected and self.client.row is self._handled_row
        if header is not None and is_ready and (entry := self.core.request_solve(header)):
            self.submit_entry(entry)

    def declare_limits(self) -> None:
        """Call after each forecast, and about once a second."""
        if (header := self.client.header) is not None and (entry := self.core.declare_limits(header)):
            self.submit_entry(entry)

    def record_members(self, members: Members) -> None:
        self.core.record_members(members)
        if self._handled_row is not None:
            self._adopt_row(self._handled_row)

    def resume_planning(self) -> None:
        self._answer_request()
        self._prepare_next_solve()

    def close(self) -> None:
        self._is_closed = True
        self.client.close()

    def submit_bid(self, entry: Entry, request: VerifiedRequest) -> None:
        """`entry` answers `request`. The client may already hold a newer one."""
        self.client.submit_bid(entry)

    def submit_entry(self, entry: Entry) -> None:
        """While the client's queue is full, the latest entry of each type waits for room."""
        kind = type(entry.payload)
        self._latest_entries[kind] = entry
        self._waiting_entries.pop(kind, None)
        self._waiting_entries[kind] = entry
        self._submit_waiting_entries()

    def _submit_waiting_entries(self) -> None:
        """Their order is that of their sequence numbers."""
        with contextlib.suppress(QueueFullError):
            for kind, entry in list(self._waiting_entries.items()):
                self.client.submit(entry).add_done_callback(partial(self.handle_result, entry))
                del self._waiting_entries[kind]

    def _handle_change(self) -> None:
        if self._may_have_signed and (header := self.client.header) is not None:
            # An earlier run's bid for the round that is open at the first contact may be on its way.
            self._may_have_signed = False
            if header.outcome.open_solve is not None and header.outcome.schedule is not None:
                self.core.skip_round(header.outcome.open_solve)
        row, previous = self.client.row, self._latest_row
        if row is None or row is previous:
            self._answer_request()
            return
        self._latest_row = row
        if self._on_row is not None and (previous is None or row.row is not previous.row):
            self._on_row(row)
        self._loop.call_soon(self._adopt_row, row)

    def _adopt_row(self, row: VerifiedRow) -> None:
        self._handled_row = row
        if self._is_closed or not self.core.adopt_row(*row):
            return
        if self._on_adoption is not None:
            self._on_adoption(row)
        if (tariff := self.core.revise_tariff()) is not None:
            self.submit_entry(tariff)
        self._loop.call_later(PREPARATION_DELAY_S, self._prepare_next_solve)
        self._answer_request()

    def _answer_request(self) -> None:
        if (request := self._choose_request()) is None or self._is_recording or self._is_closed:
            return
        solve = request.header.outcome.open_solve
        if solve is not None and (solve.solve, solve.target_time_ms) > self._logged_target:
            self._logged_target, trigger = (solve.solve, solve.target_time_ms), solve.trigger.name.lower()
            extra = {
                "solve": solve.solve,
                "trigger": trigger,
                "block_time_ms": request.header.context.time_ms,
                "target_time_ms": solve.target_time_ms,
            }
            _logger.info("solve %d (%s) is in round %d", solve.solve, trigger, solve.round, extra=extra)
        if solve is not None and not self.core.is_solve_recorded(solve.solve):
            # The sync overlaps the first local step.
            self._is_recording = True
            self._recorder.record_solve(solve.solve).add_done_callback(self._finish_record)
        else:
            # Agents that share a process then run all their local steps before the first send wakes a relay.
            self._loop.call_soon(self._sign_answer, request)
        try:
            self.core.plan_answer(*request)
        except PlanPendingError:
            self._pending_request = request

    def _choose_request(self) -> VerifiedRequest | None:
        if (pending := self._pending_request) is not None and (header := self.client.header) is not None:
            old, new = pending.header.outcome.open_solve, header.outcome.open_solve
            if old is not None and new is not None and old.solve == new.solve:
                return pending
        self._pending_request = None
        return self.client.request

    def _sign_answer(self, request: VerifiedRequest) -> None:
        with contextlib.suppress(PlanPendingError):
            for entry in [] if self._is_closed else self.core.answer_request(*request):
                self.submit_bid(entry, request)
            if (tariff := self.core.update_tariff()) is not None:
                self.submit_entry(tariff)
            if request is self._pending_request:
                self._pending_request = None
                if self.client.request is not request:
                    self._answer_request()

    def _finish_record(self, recording: asyncio.Future[None]) -> None:
        recording.result()  # After an error `_is_recording` stays set, so no further bid is signed.
        self._is_recording = False
        self._answer_request()

    def _prepare_next_solve(self) -> None:
        if self._is_closed:
            return
        self.poll()
        with contextlib.suppress(PlanPendingError):
            if (entry := self.core.update_fallback()) is not None:
                self.submit_entry(entry)
        self.core.prepare_roll()

    def handle_result(self, entry: Entry, future: asyncio.Future[SubmitResult]) -> None:
        result = None if future.cancelled() else future.result()
        if result is not None and result.next_sequence is not None:
            # An older entry must not overtake the one that has replaced it.
            is_latest = self._latest_entries[type(entry.payload)] is entry
            if (
                is_latest
                and isinstance(entry.payload, Fallback | SolveRequest | Tariff)
                and not self._is_closed
            ):
                self.submit_entry(self.core.renumber_payload(entry.payload, result.next_sequence))
        if result is not None and self._latest_entries.get(type(entry.payload)) is entry:
            self._rejections.record_result(entry.payload, result)
        if result is not None and result.rejection is not None and not result.is_saved:
            name, reason = type(entry.payload).__name__, result.rejection.name.lower()
            _logger.warning(
                "site %d: height %d rejected a %s: %s", self.core.site, result.height, name, reason
            )
