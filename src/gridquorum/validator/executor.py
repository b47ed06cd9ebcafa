"""Executes proposed and predicted blocks as jobs, one at a time."""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from gridquorum.consensus.simplex import Simplex
from gridquorum.network.clock import Clock
from gridquorum.protocol.blocks import Batch, Context
from gridquorum.protocol.encoding import Digest
from gridquorum.storage.store import Store
from gridquorum.validator.chain import Chain
from gridquorum.validator.effects import JobKind, Outbox
from gridquorum.validator.execution import ExecutedBlock
from gridquorum.validator.limits import Limits
from gridquorum.validator.stages import Stage, StageTimes, Work

Callback = Callable[[ExecutedBlock], None]


class ExecutionTiming(NamedTuple):
    start_ms: float = 0.0
    end_ms: float = 0.0
    # The part of the duration that counts as necessary; see Limits.get_usual_share.
    work_ms: float = 0.0


class Executor:
    """Start an execution only while `is_busy` is false."""

    def __init__(
        self,
        simplex: Simplex,
        chain: Chain,
        store: Store,
        limits: Limits,
        stage_times: StageTimes,
        clock: Clock,
        outbox: Outbox,
    ) -> None:
        self.is_busy = False
        # Whether a quorum had signed the running job's view at its start, as for a validator that lags.
        self.is_executing_certified = False
        # Of the latest job that has finished.
        self.timing = ExecutionTiming()
        self._simplex = simplex
        self._chain = chain
        self._store = store
        self._limits = limits
        self._stage_times = stage_times
        self._clock = clock
        self._outbox = outbox
        self._predicted: ExecutedBlock | None = None

    def execute_ahead(self, context: Context, batches: tuple[Batch, ...]) -> None:
        """Execute a predicted child of the tip. It joins the chain's tree only if it is proposed."""
        self._start_job(self._chain.tip, context, batches, self._keep_prediction)

    def get_prediction_duration_ms(self, context: Context) -> float:
        """Return how long a predicted block with this `context` took to execute, or 0 without one."""
        is_predicted = self._predicted is not None and self._predicted.context == context
        return self.timing.end_ms - self.timing.start_ms if is_predicted else 0.0

    def execute_proposal(
        self, parent: ExecutedBlock, context: Context, batches: tuple[Batch, ...], callback: Callback
    ) -> None:
        """`callback` gets the result: at once if it was predicted, and otherwise when the job finishes."""
        predicted, self._predicted = self._predicted, None
        # The context has the parent's digest.
        if predicted and predicted.context == context and predicted.proposed_block.batches == batches:
            self._add_proposal(callback, predicted)
        else:
            self._start_job(parent, context, batches, partial(self._add_proposal, callback))

    def _start_job(
        self, parent: ExecutedBlock, context: Context, batches: tuple[Batch, ...], callback: Callback
    ) -> None:
        start_ms, self.is_busy = self._clock.get_monotonic_ms(), True
        digest = self._find_certified_digest(context.view)
        self.is_executing_certified = digest is not None

        def finish_job(executed: ExecutedBlock) -> None:
            self.is_busy = self.is_executing_certified = False
            share, end_ms = self._limits.get_usual_share(batches), self._clock.get_monotonic_ms()
            self.timing = ExecutionTiming(start_ms, end_ms, share * (end_ms - start_ms))
            self._stage_times.record_work(Work.EXECUTION, start_ms, share)
            callback(executed)

        # The disk writes the batches during the execution.
        self._outbox.start_job(JobKind.WRITE, self._store.stage_batches(batches), lambda _: None)
        run = partial(self._chain.execute, parent, context, batches, digest)
        self._outbox.start_job(JobKind.EXECUTION, run, finish_job)

    def _find_certified_digest(self, view: int) -> Digest | None:
        simplex = self._simplex
        certificates = (simplex.notarizations.get(view), simplex.finalization, *simplex.earlier_finalizations)
        statements = (certificate.statement for certificate in certificates if certificate)
        return next((statement.block_digest for statement in statements if statement.view == view), None)

    def _keep_prediction(self, executed: ExecutedBlock) -> None:
        self._stage_times.mark(Stage.PREDICTION)
        self._predicted = executed

    def _add_proposal(self, callback: Callback, executed: ExecutedBlock) -> None:
        self._stage_times.mark(Stage.EXECUTION)
        # The tip may have passed the block during its execution.
        if executed.context.height > self._chain.height:
            self._chain.add_executed(executed)
        callback(executed)
