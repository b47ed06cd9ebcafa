"""One fixed value of every record that is signed, hashed, stored or sent, and the digests built on them."""

import itertools
from hashlib import sha256, shake_256

from msgspec import inspect

from gridquorum.protocol.bills import Bill, BillsSummary
from gridquorum.protocol.blocks import Batch, FinalizedBlock, Header, hash_batches
from gridquorum.protocol.changes import AppliedChange
from gridquorum.protocol.client_messages import ClientMessage, ServerMessage
from gridquorum.protocol.encoding import Counter, encode
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.final_bills import FinalBill, FinalDay
from gridquorum.protocol.genesis import Genesis, MeterCard, SiteCard, sign_card
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.merkle import Document
from gridquorum.protocol.outcome import Outcome, Request, ScheduleRow, ScheduleSummary
from gridquorum.protocol.payloads import Payload, Reading
from gridquorum.protocol.votes import Committee, Statement
from gridquorum.storage.log_records import BlockRecord, CommitRecord
from gridquorum.storage.manifest import Manifest
from gridquorum.validator.messages import PeerMessage

# Each type that one of these contains is pinned too.
ROOT_TYPES = (
    *(Payload, PeerMessage, ClientMessage, ServerMessage, Genesis, Outcome, FinalizedBlock),
    *(Request, ScheduleSummary, ScheduleRow, BillsSummary, Bill, BlockRecord, CommitRecord, Manifest),
    *(AppliedChange, FinalBill, FinalDay),
)
MAX_HEX_SIZE = 48


def create_value(info, name=""):
    """A value follows from its field's name, so that a change in the order of fields shows."""
    stream = shake_256(name.encode())
    match info:
        case inspect.StructType() if info.cls is MeterCard:
            # As the released versions have encoded it, with only the ratings.
            rating_w = create_value(inspect.type_info(tuple[Counter, Counter]), "rating_w")
            return MeterCard(*(create_value(field.type, field.name) for field in info.fields[:2]), rating_w)
        case inspect.StructType() | inspect.NamedTupleType():
            return info.cls(*(create_value(field.type, field.name) for field in info.fields))
        case inspect.UnionType():
            return create_value(info.types[0], name)
        case inspect.TupleType():
            return tuple(create_value(item, f"{name}{index}") for index, item in enumerate(info.item_types))
        case inspect.VarTupleType():
            return (create_value(info.item_type, name),)
        case inspect.IntType():
            return (info.ge or 0) + int.from_bytes(stream.digest(2)) % 60_000
        case inspect.BytesType():
            return stream.digest(info.min_length or 3)
        case inspect.DictType():
            return {create_value(info.key_type, name): create_value(info.value_type, name)}
        case inspect.FloatType():
            return stream.digest(1)[0] / 4
        case inspect.EnumType():
            return next(iter(info.cls))
    return {inspect.StrType: name, inspect.BoolType: stream.digest(1)[0] < 128, inspect.NoneType: None}[
        type(info)
    ]


def list_types(info):
    children = [field.type for field in getattr(info, "fields", ())]
    children += [*getattr(info, "types", ()), *getattr(info, "item_types", ())]
    children += [info.item_type] if hasattr(info, "item_type") else []
    return [info, *itertools.chain.from_iterable(map(list_types, children))]


def create_record(record_type):
    return create_value(inspect.type_info(record_type))


def compute_vectors():
    vectors = {}
    for info in (item for root in inspect.multi_type_info(ROOT_TYPES) for item in list_types(root)):
        if isinstance(info, inspect.EnumType):
            vectors[info.cls.__name__] = " ".join(f"{member.name}={member.value}" for member in info.cls)
        elif isinstance(info, inspect.StructType):
            data = encode(create_value(info))
            vectors[info.cls.__name__] = (
                data.hex() if len(data) <= MAX_HEX_SIZE else f"sha256 {sha256(data).hexdigest()}"
            )
    key, district = SigningKey(bytes(range(32))), b"d" * 32
    entry = sign_entry(create_record(Reading), key, district)
    digests = {
        "entry digest": entry.digest,
        "batches digest": hash_batches((Batch(1, 2, (entry.data,), (0,)),)),
        "header digest": create_record(Header).digest,
        "genesis fingerprint": create_record(Genesis).fingerprint,
        "card signature": sign_card(create_record(SiteCard), key).signature,
        "vote signature": Committee(district, 0, (), 2).sign_vote(create_record(Statement), 0, key).signature,
        **{f"root of {n} leaves": Document(bytes([i]) for i in range(n)).root for n in (0, 1, 8, 9, 65)},
    }
    return vectors | {name: digest.hex() for name, digest in digests.items()}
