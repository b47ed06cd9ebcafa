"""Other designs of a round, for runs without faults. None of them is safe; they bound what a safe one gains.

    VARIANTS=unanimous PYTHONPATH=benchmarks/round_variants python -m benchmarks.resolve --solves 0

The interpreter imports this file in every process. VARIANTS is a list with commas. With LINK, the model of
`benchmarks/link_model` applies too. With TRACE, each validator writes its stages to that directory.
"""

import os
import pickle
import resource
import runpy
import time
from collections import defaultdict
from pathlib import Path

from gridquorum.config.process_settings import prepare_environment

prepare_environment()

from gridquorum.protocol import proofs  # noqa: E402
from gridquorum.protocol.votes import Certificate, Vote, VoteKind  # noqa: E402

FIRST_TRACED_ROUND = 30
VARIANTS = {}


def wrap_method(owner, name):
    """The decorated function gets the original method as its first argument."""

    def install(wrapper):
        original = getattr(owner, name)
        setattr(owner, name, lambda *arguments: wrapper(original, *arguments))

    return install


def register(install):
    VARIANTS[install.__name__] = install


@register
def unanimous():
    """The notarize votes of all validators finalize a round's block, and no finalize vote is cast."""

    @wrap_method(proofs, "is_finalization_of")
    def _(original, certificate, header, committee):
        if certificate.statement.kind != VoteKind.NOTARIZE:
            return original(certificate, header, committee)
        is_complete = certificate.signers == tuple(range(committee.size))
        is_named = certificate.statement.block_digest == header.digest
        return is_complete and is_named and all(map(committee.is_vote_valid, certificate.get_votes()))

    from gridquorum.consensus.simplex import BlockId, Simplex
    from gridquorum.validator.node import Node

    is_fast, signatures = [False], defaultdict(dict)

    @wrap_method(Node, "_commit")
    def _(original, node, finalization):
        original(node, finalization)
        is_fast[0] = node.dissemination.collection is not None

    def finalize(simplex, certificate):
        statement = certificate.statement
        simplex.finalization = certificate
        simplex.finalized = BlockId(statement.view, statement.block_digest)
        simplex.view = max(simplex.view, statement.view + 1)
        simplex._prune(statement.view)

    @wrap_method(Simplex, "add_vote")
    def _(original, simplex, vote):
        statement, size = vote.statement, simplex.committee.size
        if not is_fast[0] or statement.kind != VoteKind.NOTARIZE:
            original(simplex, vote)
        elif vote.signer == simplex._index or simplex.committee.is_vote_valid(vote):
            signatures[statement][vote.signer] = vote.signature
            if len(signatures[statement]) == size:
                signers, collected = tuple(range(size)), signatures.pop(statement)
                finalize(simplex, Certificate(statement, signers, tuple(map(collected.get, signers))))


@register
def unacknowledged():
    """The leader proposes as soon as it holds all bids, and followers acknowledge no complete round."""
    from gridquorum.validator.batches.dissemination import Dissemination

    def is_complete(dissemination):
        return dissemination.collection is not None and not dissemination.collection.missing_sites

    @wrap_method(Dissemination, "select_batches")
    def _(original, dissemination):
        return dissemination.predict_batches() if is_complete(dissemination) else original(dissemination)

    @wrap_method(Dissemination, "acknowledge")
    def _(original, dissemination, *arguments):
        if not is_complete(dissemination):
            original(dissemination, *arguments)


@register
def collected():
    """A follower collects each phase's votes, and broadcasts a quorum of them before it checks any."""
    from gridquorum.validator.effects import Outbox
    from gridquorum.validator.node import Node

    nodes, signatures = [], defaultdict(dict)

    def collect(node, vote):
        signatures[vote.statement][vote.signer] = vote.signature
        if len(votes := signatures[vote.statement]) == node.committee.quorum:
            signers = tuple(sorted(votes))
            certificate = Certificate(vote.statement, signers, tuple(map(votes.get, signers)))
            node._outbox.broadcast(certificate)
            node.pending_certificates.append(certificate)

    @wrap_method(Node, "step")
    def _(original, node):
        if not nodes:
            nodes.append(node)
            node.pending_certificates = []
        while node.pending_certificates:
            node.simplex.add_certificate(node.pending_certificates.pop())
        return original(node)

    @wrap_method(Outbox, "broadcast")
    def _(original, outbox, *messages):
        for message in messages:
            if type(message) is not Vote or message.statement.kind == VoteKind.NULLIFY:
                original(outbox, message)
            elif (collector := (nodes[0].simplex.leader + 1) % nodes[0].committee.size) == nodes[0].index:
                collect(nodes[0], message)
            else:
                outbox.send(collector, message)

    @wrap_method(Node, "receive_from_peer")
    def _(original, node, peer, message):
        if type(message) is Certificate:
            node._deferral.record_input(True, node.clock.get_monotonic_ms())
            node.pending_certificates.append(message)
        elif type(message) is Vote and message.statement.kind != VoteKind.NULLIFY:
            node._deferral.record_input(True, node.clock.get_monotonic_ms())
            collect(node, message)
        else:
            original(node, peer, message)

    # Without votes from all, only statuses would show a peer to be up.
    from gridquorum.validator.heartbeat import Heartbeat

    Heartbeat.record_vote = lambda *_: None


@register
def unchecked():
    """A validator checks no signature of a vote that has come over its signer's connection."""
    from gridquorum.consensus.simplex import Simplex

    @wrap_method(Simplex, "add_vote")
    def _(original, simplex, vote):
        index, simplex._index = simplex._index, vote.signer
        original(simplex, vote)
        simplex._index = index


@register
def full_steps():
    """Each step that advances a block is a full one, as before."""
    from gridquorum.validator.deferral import StepDeferral, StepKind

    @wrap_method(StepDeferral, "choose_step")
    def _(original, deferral, timer):
        kind = original(deferral, timer)
        return StepKind.FULL if kind is StepKind.ADVANCE else kind


@register
def threaded_syncs():
    """The disk's jobs run on threads, while the event loop counts votes."""
    from gridquorum.validator.effects import JobKind
    from gridquorum.validator.hosting.process import ValidatorProcess
    from gridquorum.validator.hosting.workers import Workers

    workers = []

    @wrap_method(ValidatorProcess, "_send_messages")
    def _(original, process, effects):
        original(process, effects)
        workers[:] = workers or [Workers()]
        for job in [job for job in effects.jobs if job.kind in (JobKind.SYNC, JobKind.WRITE)]:
            effects.jobs.remove(job)
            workers[0].start_job(job, process._finish_job)


@register
def unsynced():
    """No vote waits for the disk."""
    from gridquorum.storage import disk

    disk._sync_data = lambda _: None


def trace_stages(directory):
    from gridquorum.validator.stages import Stage, StageTimes

    marks, usages = [], []

    @wrap_method(StageTimes, "mark")
    def _(original, times, stage):
        original(times, stage)
        marks.append((times.round_count, str(stage), time.monotonic()))
        last_round = int(os.environ["TRACE_ROUNDS"])
        if stage == Stage.FINALIZATION and times.round_count in (FIRST_TRACED_ROUND, last_round):
            usages.append(resource.getrusage(resource.RUSAGE_SELF))
            if times.round_count == last_round:
                (directory / str(os.getpid())).write_bytes(pickle.dumps((marks, usages[0], usages[-1])))


for variant in filter(None, os.environ.get("VARIANTS", "").split(",")):
    VARIANTS[variant]()
if os.environ.get("LINK"):
    runpy.run_path(str(Path(__file__).parents[1] / "link_model" / "sitecustomize.py"))
if os.environ.get("TRACE"):
    trace_stages(Path(os.environ["TRACE"]))
