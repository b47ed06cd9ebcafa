"""Loads the kernels' machine code from a cache, which a child process fills."""

import ctypes
import fcntl
import os
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from hashlib import sha256
from itertools import product
from pathlib import Path
from types import FunctionType
from typing import Any, Final

import numpy as np

_DIGEST_SIZE: Final = 32
_PACKAGE_DIRECTORY: Final = Path(__file__).parent
_ENTRY_POINT_TYPE: Final = ctypes.CFUNCTYPE(ctypes.c_int64, ctypes.c_char_p)
_COMPILER_FILE_NAMES: Final = ("arguments.py", "compiler.py", "guards.py")

# See guards.py.
EntryPoint = Callable[[bytes], int]

# By module.
KERNELS: Final[dict[str, list[Callable[..., None]]]] = {}
_entry_points: dict[Callable[..., None], EntryPoint] = {}
# They own the loaded code.
_engines: list[object] = []
_lock: Final = threading.Lock()


def register_kernel(function: Callable[..., None]) -> None:
    KERNELS.setdefault(function.__module__, []).append(function)


def get_entry_point(function: Callable[..., None]) -> EntryPoint:
    if function not in _entry_points:
        load_kernels()
    return _entry_points[function]


def load_kernels(data_directory: Path | None = None, package: str = "") -> None:
    """Load the kernels of the imported modules of `package`, so that no later call waits for the compiler.

    The cache is in the package's `__pycache__`, in `data_directory` or in the user's cache directory.
    New code goes to the first of them that is writable.
    """
    user_directory = Path(os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")) / "gridquorum"
    data_directories = [data_directory / "kernels"] if data_directory else []
    directories = [_PACKAGE_DIRECTORY / "__pycache__", *data_directories, user_directory]
    with _lock:
        missing = (name for name, functions in KERNELS.items() if functions[-1] not in _entry_points)
        if modules := [name for name in missing if name.startswith(package)]:
            _link_code(modules, fetch_code(list(map(get_file_name, modules)), directories))


def get_symbol(function: Callable[..., None]) -> str:
    return f"{function.__module__}.{function.__name__}"


def create_target_machine() -> Any:
    from llvmlite import binding as llvm

    llvm.initialize_native_target()
    llvm.initialize_native_asmprinter()
    cpu, features = llvm.get_host_cpu_name(), llvm.get_host_cpu_features().flatten()
    return llvm.Target.from_default_triple().create_target_machine(cpu, features, opt=3, jit=True)


def get_file_name(module: str) -> str:
    """Cover all that the machine code depends on, including constants and functions of other modules."""
    from llvmlite import binding as llvm

    host = sys.version, llvm.llvm_version_info, llvm.get_host_cpu_name(), llvm.get_host_cpu_features()
    functions = [list(_describe_function(function)) for function in KERNELS[module]]
    compiler = b"".join((_PACKAGE_DIRECTORY / name).read_bytes() for name in _COMPILER_FILE_NAMES)
    return f"{module}-{sha256(repr((host, functions)).encode() + compiler).hexdigest()[:32]}.o"


def fetch_code(names: Sequence[str], directories: Sequence[Path]) -> list[bytes]:
    """Return the object files with these names, and compile those that no directory has."""
    code: dict[str, bytes] = {}

    def list_missing() -> list[str]:
        for name, directory in product(names, directories):
            code[name] = code.get(name) or _read_file(directory / name)
        return [name for name in names if not code[name]]

    for directory in directories:
        if not list_missing():
            break
        with suppress(OSError):
            directory.mkdir(parents=True, exist_ok=True)
            with open(directory / "kernels.lock", "wb") as lock:
                # Of the processes that start together, one compiles.
                fcntl.flock(lock, fcntl.LOCK_EX)
                code.update(compiled := _run_compiler(list_missing()))
                for name, data in compiled.items():
                    (directory / name).write_bytes(sha256(data).digest() + data)
    code |= _run_compiler(list_missing())
    return [code[name] for name in names]


def _read_file(path: Path) -> bytes:
    """Return nothing if the file is missing, or incomplete as after a power loss."""
    try:
        content = path.read_bytes()
    except OSError:
        return b""
    digest, code = content[:_DIGEST_SIZE], content[_DIGEST_SIZE:]
    return code if sha256(code).digest() == digest else b""


def _run_compiler(names: Sequence[str]) -> dict[str, bytes]:
    if not (modules := [name.split("-")[0] for name in names]):
        return {}
    command = [sys.executable, "-P", "-m", "gridquorum.kernels.compiler", *modules]
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    result = subprocess.run(
        command, env=environment, stdin=subprocess.DEVNULL, capture_output=True, text=True
    )
    if result.returncode:
        raise RuntimeError(f"the kernels of {', '.join(modules)} did not compile:\n{result.stderr}")
    code = {name: bytes.fromhex(data) for name, data in map(str.split, result.stdout.splitlines())}
    if list(code) != list(names):
        raise RuntimeError(f"the source of {', '.join(modules)} has changed since this process started")
    return code


def _link_code(modules: Sequence[str], code: Sequence[bytes]) -> None:
    from llvmlite import binding as llvm

    engine = llvm.create_mcjit_compiler(llvm.parse_assembly(""), create_target_machine())
    for data in code:
        engine.add_object_file(llvm.ObjectFileRef.from_data(data))
    engine.finalize_object()
    _engines.append(engine)
    for module in modules:
        for function in KERNELS[module]:
            _entry_points[function] = _ENTRY_POINT_TYPE(engine.get_function_address(get_symbol(function)))


def _describe_function(function: Any) -> Iterator[object]:
    code = function.__code__
    yield function.__name__, code.co_code, code.co_consts, code.co_names, function.__annotations__
    for value in map(function.__globals__.get, code.co_names):
        if isinstance(value, FunctionType):
            yield from _describe_function(value)
        else:
            # Numba also freezes the constants that a kernel reads from a module or an enumeration.
            for constant in (value, *(getattr(value, name, None) for name in code.co_names)):
                if isinstance(constant, int | float | bytes | tuple | np.ndarray):
                    yield constant.tolist() if isinstance(constant, np.ndarray) else constant
