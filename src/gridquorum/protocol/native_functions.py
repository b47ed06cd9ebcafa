"""The addresses of the cryptographic C functions that kernels call, without the interpreter or its lock."""

import ctypes
from ctypes.util import find_library
from functools import cache

from nacl import _sodium

SHA256_CONTEXT_SIZE = 128


@cache
def get_sodium_address(name: str) -> int:
    """In PyNaCl's own copy of libsodium, so that a kernel accepts the same signatures as `keys.py`."""
    return _get_address(_sodium.__file__, name)


@cache
def get_sha256_addresses() -> tuple[int, int, int]:
    """Of OpenSSL's init, update and final. Unlike libsodium's, they use the processor's SHA instructions."""
    library = find_library("crypto")
    init, update, final = (_get_address(library, f"SHA256_{name}") for name in ("Init", "Update", "Final"))
    return init, update, final


def _get_address(library: str | None, name: str) -> int:
    return ctypes.cast(ctypes.CDLL(library)[name], ctypes.c_void_p).value or 0
