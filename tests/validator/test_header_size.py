"""The largest header that the rules can produce fits each frame that carries one."""

import random

import pytest
from msgspec import inspect

from gridquorum.client.links import UPDATE_LIMITS
from gridquorum.client.reader import MAX_BASE_ANSWER_BYTES
from gridquorum.market.core.block import Findings
from gridquorum.market.credit.flag_queue import CLOSED_CASES_PER_FLAG, MAX_HEADER_FLAG_COUNT
from gridquorum.market.settlement.capped_prices import MAX_HEADER_PRICE_COUNT, publish_capped_prices
from gridquorum.market.settlement.utility_invoices import MAX_PENDING_RECORD_COUNT
from gridquorum.market.solve.failures import MAX_NAMED_SITE_COUNT
from gridquorum.protocol.blocks import Context, Header
from gridquorum.protocol.change_rules import MAX_SITE_COUNT
from gridquorum.protocol.changes import MAX_FEEDER_COUNT, Recovery, SeatReplacement
from gridquorum.protocol.client_messages import WitnessAnswer
from gridquorum.protocol.encoding import MAX_COUNTER, ZERO_DIGEST, encode
from gridquorum.protocol.epochs import MAX_HANDOVER_COUNT
from gridquorum.protocol.index_sets import pack_indexes
from gridquorum.protocol.outcome import (
    CappedPrice,
    DocumentKind,
    Flag,
    MissedSolve,
    Outcome,
    Reason,
    Rejection,
    Revision,
)
from gridquorum.protocol.payments import PaymentBatch, UtilityInvoice
from gridquorum.protocol.proofs import MAX_PROOF_FRAME_BYTES, Proof
from gridquorum.protocol.units import HORIZON, MARKET_COUNT
from gridquorum.protocol.votes import MAX_VALIDATOR_COUNT, Certificate, Statement, VoteKind
from gridquorum.validator.hosting.handover_exchange import EXCHANGE_LIMITS
from gridquorum.validator.hosting.peer_links import MAX_UNREQUESTED_FRAME_BYTES
from gridquorum.validator.hosting.witness_links import WITNESS_LIMITS
from gridquorum.validator.limits import _MIN_BYTES_PER_WEIGHT, Limits
from gridquorum.validator.messages import WitnessProof
from tests.known_bugs import mark_known_bug

# The market's own flags have at most 5.
MAX_FLAG_NUMBER_COUNT = 8
# By record and field: the largest length of a tuple, or of bytes, whose type has no limit.
MAX_LENGTHS = {
    ("OpenSolve", "shift_w"): 5 * MARKET_COUNT * HORIZON,
    ("SolveEnd", "revisions"): len(Revision),
    ("SolveFailure", "sites"): MAX_NAMED_SITE_COUNT,
    ("Outcome", "closed_cases"): CLOSED_CASES_PER_FLAG * MAX_HEADER_FLAG_COUNT,
    ("Outcome", "drift"): MARKET_COUNT,
    ("Outcome", "document_kinds"): len(DocumentKind),
}


def create_largest_value(info, max_length=None, **given):
    """Raises TypeError for a field of unlimited length that neither `MAX_LENGTHS` nor `given` has."""
    max_length = getattr(info, "max_length", None) or max_length
    match info:
        case inspect.StructType():
            values = {
                field.name: create_largest_value(field.type, MAX_LENGTHS.get((info.cls.__name__, field.name)))
                for field in info.fields
                if field.name not in given
            }
            return info.cls(**values, **given)
        case inspect.UnionType():
            return max(map(create_largest_value, info.types), key=lambda value: len(encode(value)))
        case inspect.TupleType():
            return tuple(map(create_largest_value, info.item_types))
        case inspect.VarTupleType():
            return (create_largest_value(info.item_type),) * max_length
        case inspect.BytesType():
            return b"\0" * max_length
        case inspect.StrType():
            return "\U0010ffff" * max_length
        case inspect.IntType():
            return info.le or info.lt or MAX_COUNTER
        case inspect.EnumType():
            return max(info.cls)
        case inspect.BoolType() | inspect.NoneType():
            return False
    raise TypeError(f"{info} has no largest value")


def create_capped_prices(feeder_count, price_count):
    cells = pack_indexes(list(range(1, MARKET_COUNT * HORIZON, 2)))
    return tuple(
        CappedPrice(feeder, 1 << 30, cells) for feeder in range(feeder_count) for _ in range(price_count)
    )


def create_largest_outcome(site_count, feeder_count, price_count):
    limits, findings, generator = Limits(site_count, MAX_VALIDATOR_COUNT), Findings(), random.Random(0)
    publish_capped_prices(create_capped_prices(feeder_count, price_count), findings)
    # A name is a literal of the market's code.
    numbers, heights = (("n" * 32, MAX_COUNTER),) * MAX_FLAG_NUMBER_COUNT, (MAX_COUNTER,) * 2
    flags = tuple(
        Flag(site, "r" * 32, 255, MAX_FEEDER_COUNT, numbers, heights, case=MAX_COUNTER)
        for site in range(site_count)[-MAX_HEADER_FLAG_COUNT:]
    )
    # Random reasons give the longest index sets.
    reasons = generator.choices(list(Reason), k=limits.max_block_bytes // _MIN_BYTES_PER_WEIGHT)
    findings.rejections = [
        Rejection(index, index % site_count, reason, *(MAX_COUNTER,) * 3)
        for index, reason in enumerate(reasons)
    ]
    listed, packed = findings.pack_rejections(flags, 1)
    # The records of the block's own entries, and those that earlier blocks have left open.
    payment_count, invoice_count = (
        limits.max_block_bytes // limits._compute_charge(payload_type) + MAX_VALIDATOR_COUNT * open_count
        for payload_type, open_count in ((PaymentBatch, 1), (UtilityInvoice, MAX_PENDING_RECORD_COUNT))
    )
    return create_largest_value(
        inspect.type_info(Outcome),
        listed_rejections=listed,
        packed_rejections=packed,
        flags=flags,
        handover=create_largest_value(inspect.type_info(SeatReplacement)),
        applied_payment_records=((bytes(32), MAX_COUNTER, MAX_COUNTER),) * payment_count,
        applied_invoice_records=((bytes(32), MAX_COUNTER),) * invoice_count,
        missed_solve=MissedSolve(MAX_COUNTER, tuple(range(site_count))),
        capped_prices=findings.capped_prices,
    )


def create_proof(outcome):
    context, roots = create_largest_value(inspect.type_info(Context)), (ZERO_DIGEST,) * len(DocumentKind)
    header = Header(context, ZERO_DIGEST, ZERO_DIGEST, ZERO_DIGEST, True, roots, encode(outcome))
    statement = Statement(VoteKind.FINALIZE, MAX_COUNTER, MAX_COUNTER, ZERO_DIGEST)
    signers = tuple(range(MAX_VALIDATOR_COUNT))
    return Proof((header,), Certificate(statement, signers, (bytes(64),) * len(signers)))


def assert_fits_each_frame(proof):
    assert len(encode(proof)) <= EXCHANGE_LIMITS.max_frame_size
    assert len(encode(WitnessAnswer(ZERO_DIGEST, MAX_COUNTER, proof, True))) <= WITNESS_LIMITS.max_frame_size
    assert len(encode(WitnessProof(proof))) <= MAX_UNREQUESTED_FRAME_BYTES
    assert len(encode(proof)) <= min(UPDATE_LIMITS.max_frame_size, MAX_BASE_ANSWER_BYTES)


@pytest.mark.parametrize(
    ("site_count", "feeder_count", "price_count"),
    [(400, 400, MARKET_COUNT * HORIZON), (MAX_SITE_COUNT, MAX_HEADER_PRICE_COUNT, 1)],
)
def test_largest_header_fits_each_frame(site_count, feeder_count, price_count):
    assert_fits_each_frame(create_proof(create_largest_outcome(site_count, feeder_count, price_count)))


def test_header_of_rules_version_4_fits_each_frame_if_it_fits_a_peer_link():
    prices = create_capped_prices(1300, 44)
    proof = create_proof(Outcome(b"", None, None, None, (), (), rules_version=4, capped_prices=prices))
    assert len(encode(proof)) > 0.9 * MAX_PROOF_FRAME_BYTES
    assert_fits_each_frame(proof)


@mark_known_bug("journal/bugs/bug-oversized-handover-proof.md")
def test_recovery_with_the_most_lost_handovers_fits_each_frame():
    lost_proof = encode(create_proof(Outcome(b"", None, None, None, (), ())))
    recovery = Recovery((lost_proof,) * (MAX_HANDOVER_COUNT - 1))
    assert_fits_each_frame(create_proof(Outcome(b"", None, None, None, (), (), handover=recovery)))
