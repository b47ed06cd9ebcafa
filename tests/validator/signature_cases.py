"""Crafts the Ed25519 inputs on which verifiers disagree. As a command, it runs a longer differential test:

python -m tests.validator.signature_cases CASES_PER_KIND [SEED]
"""

import hashlib
import random
import sys
from collections import Counter

from nacl import bindings

from gridquorum.protocol.bulk_verification import verify_item_list
from gridquorum.protocol.keys import Purpose, is_signature_valid
from gridquorum.validator.hosting.lane_library import load_lane_function

DISTRICT = b"d" * 32
PREFIX = Purpose.ENTRY + DISTRICT
ORDER, PRIME = 2**252 + 27742317777372353535851937790883648493, 2**255 - 19
ORDER_8_POINT = bytes.fromhex("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")
# How a kind makes the key and R, and what else it changes.
KINDS = {
    "valid": ("plain", "plain"),
    "flipped bit": ("plain", "plain"),
    "unreduced S": ("plain", "plain"),
    "negated R": ("plain", "plain"),
    "random key": ("random", "plain"),
    "mixed key": ("mixed", "plain"),
    "mixed R": ("plain", "mixed"),
    "mixed key and R": ("mixed", "mixed"),
    "special key": ("special", "plain"),
    "special R": ("plain", "special"),
    "mixed key and special R": ("mixed", "special"),
    "special key and R": ("special", "special"),
}


def encode_number(value):
    return value.to_bytes(32, "little")


def decode_number(data):
    return int.from_bytes(data, "little")


TORSION_POINTS = [ORDER_8_POINT]
while len(TORSION_POINTS) < 8:
    TORSION_POINTS.append(bindings.crypto_core_ed25519_add(TORSION_POINTS[-1], ORDER_8_POINT))
# Every y of a small order or beyond the prime, with both sign bits.
SPECIAL_POINTS = [
    encode_number(y | sign << 255)
    for y in (*(decode_number(point) % 2**255 for point in TORSION_POINTS), *range(PRIME, 2**255))
    for sign in (0, 1)
]


def create_point(generator, kind):
    """Return the discrete logarithm of the point's part of prime order, or 0, and the point."""
    if kind in ("special", "random"):
        return 0, generator.choice(SPECIAL_POINTS) if kind == "special" else generator.randbytes(32)
    scalar = generator.randrange(1, ORDER)
    point = bindings.crypto_scalarmult_ed25519_base_noclamp(encode_number(scalar))
    if kind == "mixed":
        point = bindings.crypto_core_ed25519_add(point, generator.choice(TORSION_POINTS[:-1]))
    return scalar, point


def create_item(generator, kind, message=None, prefix=PREFIX):
    """Return a key, a signature and a message. Most kinds satisfy the equation with the cofactor."""
    message = generator.randbytes(generator.randrange(1, 1000)) if message is None else message
    (secret, key), (nonce, commitment) = (create_point(generator, name) for name in KINDS[kind])
    if kind == "negated R":
        commitment = commitment[:31] + bytes([commitment[31] ^ 0x80])
    challenge = decode_number(hashlib.sha512(commitment + key + prefix + message).digest())
    response = (nonce + challenge * secret) % ORDER
    if kind == "unreduced S":
        response += ORDER * generator.randrange(1, 15)
    item = bytearray(key + commitment + encode_number(response) + message)
    if kind == "flipped bit":
        item[generator.randrange(generator.choice((96, len(item))))] ^= 1 << generator.randrange(8)
    return bytes(item)


def create_cases(count_per_kind, seed):
    """Return kinds and items. They are shuffled, since one lane's input might change another's verdict."""
    generator = random.Random(seed)
    kinds = generator.sample([*KINDS] * count_per_kind, len(KINDS) * count_per_kind)
    return kinds, [create_item(generator, kind) for kind in kinds]


def verify_with_sodium(item):
    return is_signature_valid(item[:32], item[32:96], DISTRICT, Purpose.ENTRY, item[96:])


if __name__ == "__main__":
    kinds, items = create_cases(int(sys.argv[1]), sys.argv[2] if sys.argv[2:] else None)
    results = verify_item_list(items, PREFIX, load_lane_function())
    cases = zip(kinds, items, results, strict=True)
    differences = Counter(kind for kind, item, result in cases if result != verify_with_sodium(item))
    print(f"{len(items)} cases, {sum(results)} valid, differences: {dict(differences)}")
    sys.exit(bool(differences))
