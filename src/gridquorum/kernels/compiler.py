"""Compiles the kernels of the modules that the arguments name. Prints each one's file name and hex code.

Numba lowers each kernel to a C function in LLVM's IR, which needs nothing of Numba's to run.
"""

import importlib
import os
import re
import sys
from collections.abc import Callable
from functools import cache
from itertools import count
from math import prod
from types import FunctionType
from typing import Any, Final

# One optimization of the linked IR is enough.
os.environ["NUMBA_OPT"] = "0"

import numba
from llvmlite import binding as llvm
from llvmlite import ir
from numba.core.registry import cpu_target
from numba.extending import intrinsic

from gridquorum.kernels.arguments import Input, Signature, list_declarations
from gridquorum.kernels.calls import call_function, get_address
from gridquorum.kernels.guards import DATA, LENGTHS, WORD, create_entry_point, load_field, load_word
from gridquorum.kernels.loading import KERNELS, create_target_machine, get_file_name, get_symbol
from gridquorum.kernels.worker_pool import map_in_workers

# Without reference counts, and without an exception for a division by zero.
_OPTIONS: Final = {"_nrt": False, "error_model": "numpy", "no_cpython_wrapper": True}
_C_LIBRARY_FUNCTIONS: Final = {"memcpy", "memmove", "memset", "memcmp", "bcmp", "sqrt"}


@intrinsic  # type: ignore[untyped-decorator]
def _call_address(_: Any, address: Any, arguments: Any) -> Any:
    def generate(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        words = [
            context.cast(builder, builder.extract_value(values[1], index), value_type, numba.int64)
            for index, value_type in enumerate(arguments)
        ]
        function_type = ir.FunctionType(ir.IntType(32), [word.type for word in words])
        return builder.call(builder.inttoptr(values[0], function_type.as_pointer()), words)

    return numba.int32(address, arguments), generate


_REPLACEMENTS: Final[dict[object, Callable[..., Any]]] = {
    call_function: lambda address, *arguments: _call_address(address, arguments),
    get_address: lambda array: numba.int64(array.ctypes.data),
}


@cache
def _wrap_function(function: Any) -> Any:
    """Return Numba's version of `function`, which calls its versions of the other functions."""
    function = _REPLACEMENTS.get(function, function)
    namespace = dict(function.__globals__)
    for name in function.__code__.co_names:
        if isinstance(namespace.get(name), FunctionType):
            namespace[name] = _wrap_function(namespace[name])
    copy = FunctionType(function.__code__, namespace)
    return numba.njit(copy, forceinline=True, no_cfunc_wrapper=True, **_OPTIONS)


def _create_unpacker(declarations: list[Input | None]) -> Any:
    """Return the function that turns the words which `Signature` packs into a kernel's arguments."""
    types = [
        numba.types.Array(numba.from_dtype(item.dtype), 1 + len(item.row_shape), "C") if item else numba.int64
        for item in declarations
    ]

    def generate(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        words = (builder.load(builder.gep(values[0], [WORD(index)])) for index in count())
        arguments = []
        for item, value_type in zip(declarations, types, strict=True):
            if item is None:
                arguments.append(next(words))
                continue
            array = context.make_array(value_type)(context, builder)
            address = next(words)
            data = builder.inttoptr(load_field(builder, address, DATA), array.data.type)
            shape = [load_word(builder, load_field(builder, address, LENGTHS), 0), *map(WORD, item.row_shape)]
            strides = [WORD(item.dtype.itemsize * prod(item.row_shape[axis:])) for axis in range(len(shape))]
            context.populate_array(
                array, data=data, shape=shape, strides=strides, itemsize=item.dtype.itemsize, meminfo=None
            )
            arguments.append(array._getvalue())
        return context.make_tuple(builder, signature.return_type, arguments)

    return intrinsic(lambda _, words: (numba.types.Tuple(types)(words), generate))


def _lower_kernel(function: Callable[..., None]) -> Any:
    """Return a module whose only external function is the kernel's entry point."""
    compiled, unpack = _wrap_function(function), _create_unpacker([None, None, *list_declarations(function)])
    signature = numba.void(numba.types.CPointer(numba.int64))
    body = numba.cfunc(signature, **_OPTIONS)(lambda words: compiled(*unpack(words)))
    module, symbol = llvm.parse_assembly(body.inspect_llvm()), get_symbol(function)
    module.link_in(llvm.parse_assembly(create_entry_point(Signature(function), symbol, body.native_name)))
    for value in (*module.functions, *module.global_variables):
        if value.name != symbol and not value.is_declaration:
            value.linkage = "internal"
    return module


def compile_module(name: str) -> bytes:
    module, *others = map(_lower_kernel, KERNELS[name])
    for other in others:
        module.link_in(other)
    machine = create_target_machine()
    options = llvm.create_pipeline_tuning_options(speed_level=3)
    options.loop_vectorization = True
    builder = llvm.create_pass_builder(machine, options)
    builder.getModulePassManager().run(module, builder)
    external = {item.name for item in module.functions if item.is_declaration} - _C_LIBRARY_FUNCTIONS
    if external := {symbol for symbol in external if not symbol.startswith("llvm.")}:
        raise ValueError(f"a kernel of {name} allocates or raises, since it calls {sorted(external)}")
    # Numba computes in floating point where it mixes int64 with uint64.
    if re.search(r"\b[su]itofp\b", str(module)):
        raise ValueError(f"a kernel of {name} converts an integer to floating point")
    code: bytes = machine.emit_object(module)
    return code


if __name__ == "__main__":
    for module_name in (module_names := sys.argv[1:]):
        importlib.import_module(module_name)
    # Before the fork, since it takes a second.
    cpu_target.target_context.refresh()
    for module_name, code in zip(module_names, map_in_workers(compile_module, module_names), strict=True):
        print(get_file_name(module_name), code.hex())
