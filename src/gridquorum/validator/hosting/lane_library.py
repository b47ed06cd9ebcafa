"""Loads the extra `simd`: the eight-lane Ed25519 verifier of crypto_mb (journal/simd-signatures.md)."""

import ctypes
import logging
import os
from functools import cache
from importlib import metadata
from typing import Final

from gridquorum.protocol.bulk_verification import NO_LANES, LaneFunction
from gridquorum.protocol.signature_library import is_lane_function_agreeing

SWITCH_VARIABLE: Final = "GRIDQUORUM_SIMD"
# By distribution, in the order of their dependencies. The wheels install them outside the linker's path.
_LIBRARY_NAMES: Final = {
    "intel-cmplr-lib-rt": ("libintlc.so.5", "libimf.so", "libsvml.so", "libirng.so"),
    "ipp-crypto": ("libcrypto_mb.so.13",),
}

_logger: Final = logging.getLogger(__name__)


class LanesUnavailableError(Exception):
    """The message names the cause."""


def choose_lane_function() -> LaneFunction:
    """Return NO_LANES unless the extra works here. No result of a validator depends on that."""
    try:
        if os.environ.get(SWITCH_VARIABLE) == "0":
            raise LanesUnavailableError(f"{SWITCH_VARIABLE} is 0")
        lanes = load_lane_function()
    except LanesUnavailableError as error:
        _logger.info("libsodium verifies all signatures: %s", error)
        return NO_LANES
    if not is_lane_function_agreeing(lanes):
        _logger.warning("libsodium verifies all signatures: crypto_mb has failed its self-test")
        return NO_LANES
    _logger.info("crypto_mb verifies signatures in eight lanes")
    return lanes


@cache
def load_lane_function() -> LaneFunction:
    """Raises LanesUnavailableError."""
    if not has_ifma():
        raise LanesUnavailableError("the processor lacks AVX-512 IFMA")
    try:
        for distribution, names in _LIBRARY_NAMES.items():
            paths = {path.name: str(path.locate()) for path in metadata.files(distribution) or ()}
            for name in names:
                library = ctypes.CDLL(paths.get(name, name))
    except metadata.PackageNotFoundError as error:
        raise LanesUnavailableError("the extra `simd` is not installed") from error
    except OSError as error:
        raise LanesUnavailableError(f"the extra `simd` does not load: {error}") from error
    return LaneFunction(ctypes.cast(library.mbx_ed25519_verify_mb8, ctypes.c_void_p).value or 0)


def has_ifma() -> bool:
    from llvmlite import binding as llvm

    return bool(llvm.get_host_cpu_features().get("avx512ifma"))
