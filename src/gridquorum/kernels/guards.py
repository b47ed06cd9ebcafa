"""Generates a kernel's entry point, which checks the arguments against their declarations before it runs.

It takes int64 words: the prefix of `arguments.Signature`, the range, and each integer or the address of each
array's object. It returns 0, or else the position of the first argument that is wrong, counted from 1.

The first word is a mode of `arguments.py`, or else the address of a cursor and a step that threads share.
Each then takes the next rows from the cursor until the range is used up, so a slow thread does less of it.
"""

from typing import Any, Final

from llvmlite import ir
from numba.core import cgutils

from gridquorum.kernels.arguments import CHECK_MODE, RANGE_AXIS, RUN_MODE, Indexes, Output, Signature

WORD: Final = ir.IntType(64)
_INT: Final = ir.IntType(32)
# numpy's ABI: the words that follow an array's object header, which ends with its type.
TYPE, DATA, AXIS_COUNT, LENGTHS, _STRIDES, _BASE, _DTYPE, _FLAGS = range(-1, 7)
_C_CONTIGUOUS, _ALIGNED, _WRITEABLE = 0x1, 0x100, 0x400


def load_word(builder: Any, address: Any, index: Any, value_type: Any = WORD) -> Any:
    """Load the start of word `index` after `address`."""
    index = WORD(index) if isinstance(index, int) else index
    pointer = builder.inttoptr(builder.add(address, builder.mul(index, WORD(8))), value_type.as_pointer())
    return builder.load(pointer)


def load_field(builder: Any, array: Any, field: int, value_type: Any = WORD) -> Any:
    return load_word(builder, builder.add(array, WORD(object.__basicsize__)), field, value_type)


def create_entry_point(signature: Signature, symbol: str, body_symbol: str) -> str:
    """Return the IR of `symbol`, which passes the words from the range on to `body_symbol`."""
    module = ir.Module()
    function = ir.Function(module, ir.FunctionType(WORD, [WORD]), symbol)
    builder, words = ir.IRBuilder(function.append_basic_block()), function.args[0]
    mode, array_type, *dtypes = (load_word(builder, words, index) for index in range(signature.prefix_count))
    words = builder.add(words, WORD(8 * signature.prefix_count))
    start, stop, *arguments = (load_word(builder, words, i) for i in range(2 + len(signature.declarations)))
    lengths: dict[str | int, Any] = {}

    def require(position: int, left: Any, operator: str, right: Any) -> None:
        """The comparison is unsigned, so a negative value is the largest."""
        with builder.if_then(builder.not_(builder.icmp_unsigned(operator, left, right)), likely=False):
            builder.ret(WORD(position))

    def get_length(axis: str | int) -> Any:
        return WORD(axis) if isinstance(axis, int) else lengths[axis]

    for (index, item), dtype in zip(signature.arrays, dtypes, strict=True):
        array, position = arguments[index], index + 3
        flags = _INT(_C_CONTIGUOUS | _ALIGNED | _WRITEABLE * isinstance(item, Output))
        require(position, load_field(builder, array, TYPE), "==", array_type)
        require(position, load_field(builder, array, _DTYPE), "==", dtype)
        require(position, builder.and_(load_field(builder, array, _FLAGS, _INT), flags), "==", flags)
        require(position, load_field(builder, array, AXIS_COUNT, _INT), "==", _INT(1 + len(item.row_shape)))
        shape = load_field(builder, array, LENGTHS)
        lengths.setdefault(item.axis, load_word(builder, shape, 0))
        for number, axis in enumerate((item.axis, *item.row_shape)):
            require(position, load_word(builder, shape, number), "==", get_length(axis))
    require(2, stop, "<=", lengths[RANGE_AXIS])
    require(1, start, "<=", stop)
    for index, item in signature.arrays:
        if isinstance(item, Indexes):
            count = get_length(item.axis)
            for length in item.row_shape:
                count = builder.mul(count, WORD(length))
            data = load_field(builder, arguments[index], DATA)
            with cgutils.for_range(builder, count) as loop:
                require(index + 3, load_word(builder, data, loop.index), "<", get_length(item.target_axis))
    body = ir.Function(module, ir.FunctionType(ir.VoidType(), [WORD.as_pointer()]), body_symbol)
    with builder.if_then(builder.icmp_unsigned("!=", mode, WORD(CHECK_MODE))):
        _run_body(builder, body, mode, start, stop, arguments)
    builder.ret(WORD(0))
    return str(module)


def _run_body(builder: Any, body: Any, mode: Any, start: Any, stop: Any, arguments: list[Any]) -> None:
    """With RUN_MODE the cursor is private, and its first step covers the range."""
    own_cursor, words = (cgutils.alloca_once(builder, WORD, size) for size in (2, 2 + len(arguments)))

    def store_words(pointer: Any, *values: Any) -> None:
        for index, value in enumerate(values):
            builder.store(value, builder.gep(pointer, [WORD(index)]))

    store_words(own_cursor, start, builder.sub(stop, start))
    is_private = builder.icmp_unsigned("==", mode, WORD(RUN_MODE))
    cursor = builder.select(is_private, own_cursor, builder.inttoptr(mode, WORD.as_pointer()))
    step = builder.load(builder.gep(cursor, [WORD(1)]))
    claim, run, end = (builder.append_basic_block() for _ in range(3))
    builder.branch(claim)
    builder.position_at_end(claim)
    first = builder.atomic_rmw("add", cursor, step, "monotonic")
    builder.cbranch(builder.icmp_signed("<", first, stop), run, end)
    builder.position_at_end(run)
    last = builder.add(first, step)
    store_words(words, first, builder.select(builder.icmp_signed("<", last, stop), last, stop), *arguments)
    builder.call(body, [words])
    builder.branch(claim)
    builder.position_at_end(end)
