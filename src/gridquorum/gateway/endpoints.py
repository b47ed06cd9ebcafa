"""The API's endpoints. Their annotations and docstrings also produce the OpenAPI document."""

from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from http import HTTPStatus
from typing import Annotated, Any, Final, Literal, TypeVar

from msgspec import Meta, Struct

from gridquorum.audit.statement.table import read_statement
from gridquorum.client import Verified
from gridquorum.config.genesis_file import format_fingerprint
from gridquorum.gateway import case_views, models, site_views, solve_views, views
from gridquorum.gateway.documents import MAX_SETTLED_INTERVAL_COUNT, Documents
from gridquorum.gateway.follower import Follower
from gridquorum.gateway.replay import Snapshot
from gridquorum.gateway.schedule_cache import ScheduleCache, read_schedule_answer
from gridquorum.gateway.timeline import MAX_SOLVE_COUNT
from gridquorum.protocol.access import find_denial_cause
from gridquorum.protocol.client_messages import Query
from gridquorum.protocol.encoding import encode
from gridquorum.protocol.final_bills import FinalDayReference
from gridquorum.protocol.outcome import ScheduleSummary

T = TypeVar("T")

# Of requests that need reads from a validator. More would delay the gateway's own reads.
MAX_PENDING_READ_COUNT: Final = 8


class ApiError(Exception):
    def __init__(self, status: HTTPStatus, message: str) -> None:
        super().__init__(message)
        self.status = status


class NoParameters(Struct, forbid_unknown_fields=True):
    pass


class HeightParameters(NoParameters):
    height: Annotated[int, Meta(ge=1, description="By default the latest.")] | None = None


class ReplayParameters(NoParameters):
    height: Annotated[int, Meta(ge=1, description="Only for an ended simulation.")] | None = None


class SolvesParameters(ReplayParameters):
    count: Annotated[int, Meta(ge=1, le=MAX_SOLVE_COUNT, description="The number of solves.")] = 16


class StatementParameters(NoParameters):
    count: Annotated[
        int, Meta(ge=1, le=MAX_SETTLED_INTERVAL_COUNT, description="The number of settled intervals.")
    ] = 4


class ProofParameters(HeightParameters, kw_only=True):
    query: Literal[
        "header",
        "headers",
        "schedule",
        "schedule_summary",
        "bills_summary",
        "capped_prices",
        "own_bill",
        "own_final_bill",
        "final_day",
        "own_row",
        "own_entries",
        "block",
        "roster",
    ]


class Endpoints:
    def __init__(self, follower: Follower) -> None:
        self._follower, self._genesis = follower, follower.genesis
        self._unit = follower.genesis.parameters.account_unit
        self._pending_read_count = 0
        self._schedules = ScheduleCache()
        # The last one, by its period and the latest final day.
        self._statements: dict[tuple[range, FinalDayReference | None], models.StatementAnswer] = {}

    async def get_district(self, parameters: ReplayParameters) -> models.DistrictAnswer:
        """The district, its latest block and the gateway's site."""
        follower, genesis, recorded_run = self._follower, self._genesis, None
        timeline = (await self._load_snapshot(parameters)).timeline
        status = follower.health.get_ledger_status()
        final_day = timeline.header.outcome.final_day if timeline.header else None
        if follower.recording and follower.replay:
            heights = follower.replay.first_height, follower.timeline.height
            recorded_run = views.describe_recording(genesis, follower.recording, *heights)
        return models.DistrictAnswer(
            timeline.height,
            views.convert_time(timeline.header.context.time_ms) if timeline.header else None,
            genesis.name,
            format_fingerprint(genesis.fingerprint),
            follower.members.agent_count,
            None if follower.site is None else follower.members.sites[follower.site].site_id,
            follower.members.parameters.balance_tolerance_w / 1000,
            follower.is_live,
            recorded_run,
            follower.members.parameters.currency,
            views.convert_time(status.time_ms) if status else None,
            follower.is_lagging,
            follower.has_history,
            list(map(views.describe_problem, follower.health.list_problems())),
            views.convert_time(status.time_ms - status.stall_ms) if status and status.stall_ms else None,
            views.convert_interval(final_day.end_interval) if final_day else None,
            views.describe_shared_limit(follower.members.parameters),
        )

    async def get_prices(self, parameters: HeightParameters) -> models.PricesAnswer:
        """The shadow prices of the schedule in force. `plan` and `site` have the billed ones."""
        if (height := parameters.height) is None:
            height, summary = self._get_latest_summary()
        else:
            with self._admit_read(height):
                result = await self._follower.reader.read_schedule_summary(height)
            summary = _require_schedule(result.value, height)
        return views.describe_prices(height, summary, self._follower.members)

    async def get_schedule(self, parameters: HeightParameters) -> models.ScheduleAnswer:
        """Every site's row in the schedule in force."""
        reader = self._follower.reader
        if (height := parameters.height) is None:
            height, summary = self._get_latest_summary()
            return await self._schedules.load_latest(reader, height, summary.solve)
        with self._admit_read(height):
            return _require_schedule(await read_schedule_answer(reader, height), height)

    async def get_plan(self, parameters: ReplayParameters) -> models.PlanAnswer:
        """The district's scheduled and metered draw, prices and demand response, by interval."""
        documents = _require_plan((await self._load_snapshot(parameters)).documents)
        return views.describe_plan(documents, self._follower.members)

    async def get_solves(self, parameters: SolvesParameters) -> models.SolvesAnswer:
        """The latest solves, with the imbalance after each round."""
        timeline = (await self._load_snapshot(parameters)).timeline
        return solve_views.describe_solves(self._follower.members, timeline, parameters.count)

    async def get_failures(self, parameters: ReplayParameters) -> models.FailuresAnswer:
        """The latest streaks of failed solves, and the schedule that stayed in force during each."""
        timeline = (await self._load_snapshot(parameters)).timeline
        return solve_views.describe_failures(self._follower.members, timeline)

    async def get_validators(self, parameters: ReplayParameters) -> models.ValidatorsAnswer:
        """Each validator's condition, and how many more may fail."""
        follower, height = self._follower, (await self._load_snapshot(parameters)).timeline.height
        simulated_faults = follower.recording.list_faulty_validators(height) if follower.recording else set()
        return models.ValidatorsAnswer(
            height,
            follower.verifier.committee.quorum,
            follower.health.count_tolerable_failures(),
            views.describe_validators(follower.members, follower.health, simulated_faults),
        )

    async def get_flags(self, parameters: NoParameters) -> models.FlagsAnswer:
        """Flags with their evidence."""
        return case_views.describe_flags(self._follower.members, self._follower.timeline)

    async def get_cases(self, parameters: ReplayParameters) -> models.CasesAnswer:
        """The flags grouped into cases, and what each case still needs."""
        timeline, follower = (await self._load_snapshot(parameters)).timeline, self._follower
        return case_views.describe_cases(follower.members, timeline, follower.site, follower.is_live)

    async def get_site(self, parameters: ReplayParameters) -> models.SiteAnswer:
        """The schedule and the bills of the gateway's site."""
        site = self._get_own_site()
        documents = _require_plan((await self._load_snapshot(parameters)).documents)
        return site_views.describe_site(self._follower.members, documents, site)

    async def get_statement(self, parameters: StatementParameters) -> models.StatementAnswer:
        """The site's latest bills, recomputed from its verified rows and readings."""
        site, outcome = self._get_own_site(), _require_documents(self._follower.documents).header.outcome
        if (bills := outcome.bills) is None:
            raise ApiError(HTTPStatus.NOT_FOUND, "no interval has been settled yet")
        period = range(bills.interval + 1 - parameters.count, bills.interval + 1)
        if (key := (period, outcome.final_day)) in self._statements:
            return self._statements[key]
        with self._admit_read(None):
            reader, members = self._follower.reader, self._follower.members
            records, statement = await read_statement(reader, members, site, period, lambda _: None)
        total, provisional = map(
            self._unit.format_micros, (statement.total_micros, statement.provisional_micros)
        )
        answer = models.StatementAnswer(
            records.height, total, statement.differing_row_count, statement.rows, provisional
        )
        self._statements = {key: answer}
        return answer

    async def get_proof(self, parameters: ProofParameters) -> models.ProofAnswer:
        """A validator's answer with its proof, for a client that verifies it against the genesis."""
        query, reader = Query[parameters.query.upper()], self._follower.reader
        self._check_permission(query)
        subject = "members" if query is Query.ROSTER else parameters.query
        read: Callable[[int | None], Awaitable[Verified[Any]]] = getattr(reader, f"read_{subject}")
        with self._admit_read(parameters.height):
            verified = await read(parameters.height)
        return models.ProofAnswer(verified.height, encode(verified.result))

    async def _load_snapshot(self, parameters: ReplayParameters) -> Snapshot:
        follower, height = self._follower, parameters.height
        if height is None:
            return Snapshot(follower.timeline, follower.documents)
        if follower.replay is None:
            raise ApiError(HTTPStatus.BAD_REQUEST, "`height` needs the recording of an ended simulation")
        if not (first := follower.replay.first_height) <= height <= (last := follower.timeline.height):
            raise ApiError(HTTPStatus.NOT_FOUND, f"`height` = {height}, expected {first} to {last}")
        return await follower.replay.load_snapshot(height)

    def _get_latest_summary(self) -> tuple[int, ScheduleSummary]:
        documents = _require_documents(self._follower.documents)
        height = documents.header.context.height
        return height, _require_schedule(documents.schedule, height).summary

    def _get_own_site(self) -> int:
        if self._follower.site is None:
            raise ApiError(HTTPStatus.FORBIDDEN, "the gateway's key is not a site's owner or bidding key")
        return self._follower.site

    def _check_permission(self, query: Query) -> None:
        if cause := find_denial_cause(query, self._follower.public_key, self._follower.members):
            raise ApiError(HTTPStatus.FORBIDDEN, cause)

    @contextmanager
    def _admit_read(self, height: int | None) -> Iterator[None]:
        # Otherwise the reader would ask every validator in turn.
        if (height or 1) > self._follower.timeline.height:
            raise ApiError(HTTPStatus.NOT_FOUND, f"height {height or 1} is not finalized here yet")
        if self._pending_read_count >= MAX_PENDING_READ_COUNT:
            message = f"{MAX_PENDING_READ_COUNT} requests already await the validators; retry"
            raise ApiError(HTTPStatus.TOO_MANY_REQUESTS, message)
        self._pending_read_count += 1
        try:
            yield
        finally:
            self._pending_read_count -= 1


def _require_documents(documents: Documents | None) -> Documents:
    if documents is None:
        raise ApiError(HTTPStatus.SERVICE_UNAVAILABLE, "the gateway has not read a block yet; retry")
    return documents


def _require_plan(documents: Documents | None) -> Documents:
    if documents and documents.lacks_schedules:
        message = "the gateway has not read the schedule of every unsettled interval yet; retry"
        raise ApiError(HTTPStatus.SERVICE_UNAVAILABLE, message)
    return _require_documents(documents)


def _require_schedule(schedule: T | None, height: int) -> T:
    if schedule is None:
        raise ApiError(HTTPStatus.NOT_FOUND, f"no schedule has been published up to height {height}")
    return schedule


ROUTES: Final[dict[str, Callable[[Endpoints, Any], Awaitable[models.Answer]]]] = {
    "/v1/district": Endpoints.get_district,
    "/v1/prices": Endpoints.get_prices,
    "/v1/schedule": Endpoints.get_schedule,
    "/v1/plan": Endpoints.get_plan,
    "/v1/solves": Endpoints.get_solves,
    "/v1/failures": Endpoints.get_failures,
    "/v1/validators": Endpoints.get_validators,
    "/v1/flags": Endpoints.get_flags,
    "/v1/cases": Endpoints.get_cases,
    "/v1/site": Endpoints.get_site,
    "/v1/statement": Endpoints.get_statement,
    "/v1/proof": Endpoints.get_proof,
}
