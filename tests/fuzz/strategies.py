"""Hypothesis strategies: any value of a record type, and mutations of valid bytes.

Set GRIDQUORUM_FUZZ_EXAMPLES for a longer run with fresh seeds.
"""

import os

import msgspec
from hypothesis import HealthCheck, settings
from hypothesis import strategies as st
from msgspec import inspect

from gridquorum.protocol.genesis import MeterCard, SiteCard
from gridquorum.protocol.registers import MAX_RESOLUTION_WH, MAX_SAMPLE_AGE_MS

_EXAMPLE_COUNT = int(os.environ.get("GRIDQUORUM_FUZZ_EXAMPLES", 0))
MIN_INTEGER, MAX_INTEGER = -(1 << 63), (1 << 64) - 1
EDGE_INTEGERS = [MIN_INTEGER, -1, (1 << 31) - 1, 1 << 31, 1 << 32, (1 << 60) - 1, (1 << 63) - 1, MAX_INTEGER]
# Little-endian int32 values from which vectors are tiled.
EDGE_WORDS = [
    value.to_bytes(4, "little", signed=True) for value in (0, 1, -1, 50_000, -(1 << 31), (1 << 31) - 1)
]

ANY_VALUE = st.recursive(
    st.none()
    | st.booleans()
    | st.sampled_from(EDGE_INTEGERS)
    | st.integers(-2, 30)
    | st.floats()
    | st.text(max_size=4)
    | st.binary(max_size=40)
    | st.builds(msgspec.msgpack.Ext, st.integers(-2, 2), st.binary()),
    lambda children: (
        st.lists(children, max_size=4) | st.dictionaries(st.integers(0, 3), children, max_size=2)
    ),
    max_leaves=4,
)
REGISTER_FACTS = st.just(()) | st.tuples(
    *[st.sampled_from([1, 278, MAX_RESOLUTION_WH])] * 4, *[st.sampled_from([0, 1000, MAX_SAMPLE_AGE_MS])] * 4
)
SITE_FEEDERS = st.none() | st.text(max_size=8) | st.sampled_from([(None, "pipe"), ("cable", "pipe")])


def count_examples(default_count):
    return _EXAMPLE_COUNT or default_count


def create_settings(example_count):
    return settings(
        max_examples=count_examples(example_count),
        derandomize=not _EXAMPLE_COUNT,
        database=None,
        deadline=None,
        suppress_health_check=list(HealthCheck),
    )


def build_values(value_type, **strategies_by_field):
    """Any value that decodes as `value_type`. A field of a given name also draws from the given strategy."""
    return _build(inspect.type_info(value_type), strategies_by_field)


def _build(info, extra):
    match info:
        case inspect.StructType():
            fields = [
                _build(field.type, extra)
                if field.name not in extra
                else _prefer(extra[field.name], field, extra)
                for field in info.fields
            ]
            if info.cls is MeterCard:
                ratings_w = st.tuples(*[_build(info.fields[-1].type.item_type, extra)] * 2)
                fields[-1] = st.builds(tuple.__add__, ratings_w, REGISTER_FACTS)
            if info.cls is SiteCard and "feeder" not in extra:
                fields[SiteCard.__struct_fields__.index("feeder")] = SITE_FEEDERS
            return st.tuples(*fields).map(
                lambda values: info.cls(**dict(zip(info.cls.__struct_fields__, values, strict=True)))
            )
        case inspect.NamedTupleType():
            return st.builds(info.cls, *(_build(field.type, extra) for field in info.fields))
        case inspect.UnionType():
            return st.one_of([_build(member, extra) for member in info.types])
        case inspect.TupleType():
            return st.tuples(*(_build(item, extra) for item in info.item_types))
        case inspect.VarTupleType() | inspect.ListType():
            size = info.min_length or 0
            max_size = min(size + 2, info.max_length or size + 2)
            return st.lists(_build(info.item_type, extra), min_size=size, max_size=max_size).map(tuple)
        case inspect.IntType():
            low = MIN_INTEGER if info.ge is None else info.ge
            high = info.lt - 1 if info.lt is not None else MAX_INTEGER if info.le is None else info.le
            small = st.integers(max(low, 0), min(max(low, 0) + 4, high))
            return st.one_of(small, small, st.sampled_from([low, high]), st.integers(low, high))
        case inspect.BytesType() if info.min_length:
            words = st.lists(st.sampled_from(EDGE_WORDS), min_size=1, max_size=3).map(b"".join)
            return words.map(lambda data: (data * info.min_length)[: info.min_length])
        case inspect.BytesType():
            return st.binary(max_size=min(info.max_length or 120, 120))
        case inspect.StrType():
            return st.text(max_size=8)
        case inspect.DictType():
            return st.dictionaries(_build(info.key_type, extra), _build(info.value_type, extra), max_size=2)
        case inspect.FloatType():
            return st.floats(allow_nan=False)
        case inspect.EnumType():
            return st.sampled_from(info.cls)
        case inspect.BoolType():
            return st.booleans()
        case inspect.NoneType():
            return st.none()
    raise TypeError(f"no strategy for {info}")


def _prefer(strategy, field, extra):
    fallback = _build(field.type, extra)
    return st.integers(0, 4).flatmap(lambda choice: fallback if choice == 4 else strategy)


@st.composite
def mutate_bytes(draw, data):
    start = draw(st.integers(0, len(data)))
    removed_count = draw(st.sampled_from([0, 1, 1, 4, len(data)]))
    inserted = draw(st.binary(max_size=5) | st.sampled_from([b"\xdd\xff\xff\xff\xff", b"\x91" * 5000]))
    return data[:start] + inserted + data[start + removed_count :]


@st.composite
def mutate_structure(draw, data):
    """Replace one node of the MessagePack tree, so that the result still parses."""

    def mutate(node):
        keys = list(node) if isinstance(node, dict) else range(len(node)) if isinstance(node, list) else ()
        if not keys or draw(st.integers(0, 9)) == 9:
            return draw(st.sampled_from(EDGE_INTEGERS) | ANY_VALUE if isinstance(node, int) else ANY_VALUE)
        key = draw(st.sampled_from(keys))
        node[key] = mutate(node[key])
        return node

    return msgspec.msgpack.encode(mutate(msgspec.msgpack.decode(data)))


def mutate(data):
    return mutate_structure(data) | mutate_bytes(data)
