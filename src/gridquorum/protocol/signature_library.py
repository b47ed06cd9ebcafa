"""Checks the installed verifiers where Ed25519 libraries disagree, which would split the validators.

Pinning PyNaCl is not enough: it can be built against the system's libsodium.
"""

from typing import Final

from gridquorum.protocol.bulk_verification import LANE_COUNT, LaneFunction, verify_item_list
from gridquorum.protocol.errors import ServiceError
from gridquorum.protocol.keys import Purpose, is_key_valid, is_signature_valid

_DISTRICT: Final = b"d" * 32
_KEY: Final = "17ffad8068dc0de9935d36636f3ad1b5de6de3413b12388e453b05f2a4c1d3db"
_R: Final = "7db0dc9222f3c183457ddde4c708de8e5ea6bf3d5c4404cca14b32729a05c32a"
# `_KEY` and `_R` plus a point of order 4.
_MIXED_KEY: Final = "0a4684505500762a255bdc1628716af9c8e2bf0fbb487cac2512fe0cf1c19781"
_MIXED_R: Final = "94a3980cc7fa86d16b8f7d0fc9446f42d8df636d711dc9f929d2e82fdc799d4d"
_IDENTITY: Final = "01".ljust(64, "0")
_UNREDUCED_IDENTITY: Final = "ee" + "ff" * 30 + "7f"
_NONCE: Final = "b168de3a".ljust(64, "0")
# The expected verdict, the key, R, S, and the message's one byte.
_CASES: Final = (
    (True, _KEY, _R, "974cbdacb32619bb17f64906c47fbb7766c81d145d7989d51191c4f0133c2908", 1),
    (True, _MIXED_KEY, _R, "3ff971504a68dcbca76987cc7a92ab0f29f5ba78c530ee5462c82a87991df800", 2),
    # These two pass only with the cofactor.
    (False, _MIXED_KEY, _R, "b91bb906fe55cfaff40ee0bce21b5c128ef74d4d1a0c1deeccb14590aa78cb02", 5),
    (False, _KEY, _MIXED_R, "3f20323afbd9f05bcfeff956a56ede8c7e76432816ff488c54e8232568936d0b", 3),
    # S is not reduced.
    (False, _KEY, _R, "8420b309ce892b13ee9241a9a2799a8c66c81d145d7989d51191c4f0133c2918", 1),
    # The key or R has small order.
    (False, _IDENTITY, _R, _NONCE, 3),
    (False, "00" * 32, _R, _NONCE, 1),
    (False, _UNREDUCED_IDENTITY, _R, _NONCE, 0),
    (False, _KEY, _IDENTITY, "b707692681648a8601c0e96735d1c8e29f6dcb6c47fc14988175b50516b22607", 4),
    (False, _KEY, _UNREDUCED_IDENTITY, "b5ba1235325164a8c3126563dc42bd2b6e8f8a19493ae8684465742583e54508", 0),
)
# `_KEY` plus a point of order 4, and plus one of order 2.
_INVALID_KEYS: Final = (_MIXED_KEY, "d600527f9723f2166ca2c99c90c52e4a21921cbec4edc771bac4fa0d5b3e2c24")


def check_signature_library() -> None:
    """Raises ServiceError if the library would judge a signature or a key unlike the other validators."""
    is_agreeing = all(
        is_signature_valid(
            bytes.fromhex(key), bytes.fromhex(r + s), _DISTRICT, Purpose.ENTRY, bytes([message])
        )
        is is_valid
        for is_valid, key, r, s, message in _CASES
    )
    if not is_agreeing or any(is_key_valid(bytes.fromhex(key)) for key in _INVALID_KEYS):
        raise ServiceError(
            "this PyNaCl's libsodium accepts other Ed25519 signatures or keys than the ledger's rules; "
            "install PyNaCl's wheel, or build it with SODIUM_INSTALL=bundled"
        )


def is_lane_function_agreeing(lanes: LaneFunction) -> bool:
    """Whether each case, and a valid signature of another message, gets its verdict in every lane."""
    cases = [
        (is_valid, bytes.fromhex(key + r + s) + bytes([message])) for is_valid, key, r, s, message in _CASES
    ]
    # With an odd number of cases, each repetition moves a case to another lane.
    cases = [*cases, (False, cases[0][1] + b"\0")] * LANE_COUNT
    results = verify_item_list([item for _, item in cases], Purpose.ENTRY + _DISTRICT, lanes)
    return results == [is_valid for is_valid, _ in cases]
