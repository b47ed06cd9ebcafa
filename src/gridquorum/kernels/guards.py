"""Generates a kernel's entry point, which checks the arguments against their declarations before it runs.

It takes int64 words: the prefix of `arguments.Signature`, the range, and each integer or the address of each
array's object. It returns 0, or else the position of the first argument that is wrong, counted from 1.
"""

from typing import Any, Final

from llvmlite import ir
from numba.core import cgutils

from gridquorum.kernels.arguments import RANGE_AXIS, Indexes, Output, Signature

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
    is_run, array_type, *dtypes = (
        load_word(builder, words, index) for index in range(signature.prefix_count)
    )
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
    with builder.if_then(builder.icmp_unsigned("!=", is_run, WORD(0))):
        body = ir.Function(module, ir.FunctionType(ir.VoidType(), [WORD.as_pointer()]), body_symbol)
        builder.call(body, [builder.inttoptr(words, WORD.as_pointer())])
    builder.ret(WORD(0))
    return str(module)
