"""Pins the verifier where Ed25519 libraries disagree, since validators that disagree would split.

The signatures are built here from the curve's equations, so none depends on the library under test.
"""

from hashlib import sha512

import pytest

from gridquorum.protocol.keys import Purpose, SigningKey, is_signature_valid

P = 2**255 - 19
ORDER = 2**252 + 27742317777372353535851937790883648493
D = -121665 * pow(121666, -1, P) % P
IDENTITY = (0, 1)
# A point of order 4.
TORSION = (pow(2, (P - 1) // 4, P), 0)
BASE = (15112221349535400772501151409588531511454012693041857206046113283949847762202, 4 * pow(5, -1, P) % P)
DISTRICT = b"d" * 32
SECRET, NONCE = 123456789, 987654321


def add_points(first, second):
    (x1, y1), (x2, y2) = first, second
    term = D * x1 * x2 * y1 * y2
    return (x1 * y2 + x2 * y1) * pow(1 + term, -1, P) % P, (y1 * y2 + x1 * x2) * pow(1 - term, -1, P) % P


def multiply_point(scalar, point):
    result = IDENTITY
    for bit in f"{scalar:b}":
        result = add_points(result, result)
        result = add_points(result, point) if bit == "1" else result
    return result


def encode_point(point, y_offset=0):
    return (point[1] + y_offset | (point[0] & 1) << 255).to_bytes(32, "little")


def verify_crafted(public_key, commitment, secret=SECRET, nonce=NONCE, s_offset=0, challenge_residue=0):
    """Sign the first message whose challenge is `challenge_residue` modulo 4, and ask the verifier."""
    for message in (bytes([index]) for index in range(256)):
        signed = Purpose.ENTRY + DISTRICT + message
        challenge = int.from_bytes(sha512(commitment + public_key + signed).digest(), "little") % ORDER
        if challenge % 4 == challenge_residue:
            s = (nonce + challenge * secret) % ORDER + s_offset
            signature = commitment + s.to_bytes(32, "little")
            return is_signature_valid(public_key, signature, DISTRICT, Purpose.ENTRY, message)
    pytest.fail("no message has that challenge")


KEY_POINT, COMMITMENT_POINT = multiply_point(SECRET, BASE), multiply_point(NONCE, BASE)
KEY, COMMITMENT = encode_point(KEY_POINT), encode_point(COMMITMENT_POINT)
MIXED_KEY = encode_point(add_points(KEY_POINT, TORSION))
CASES = {
    "ordinary": (True, KEY, COMMITMENT, {}),
    "S is not reduced": (False, KEY, COMMITMENT, {"s_offset": ORDER}),
    "key is the identity": (False, encode_point(IDENTITY), COMMITMENT, {"secret": 0}),
    "key has order 4": (False, encode_point(TORSION), COMMITMENT, {"secret": 0}),
    "key is not canonical": (False, encode_point(IDENTITY, P), COMMITMENT, {"secret": 0}),
    "key is off the curve": (False, (2).to_bytes(32, "little"), COMMITMENT, {}),
    "R is the identity": (False, KEY, encode_point(IDENTITY), {"nonce": 0}),
    "R is not canonical": (False, KEY, encode_point(IDENTITY, P), {"nonce": 0}),
    "R of mixed order passes only with the cofactor": (
        False,
        KEY,
        encode_point(add_points(COMMITMENT_POINT, TORSION)),
        {},
    ),
    "key of mixed order passes only with the cofactor": (
        False,
        MIXED_KEY,
        COMMITMENT,
        {"challenge_residue": 1},
    ),
    "key of mixed order passes without the cofactor": (True, MIXED_KEY, COMMITMENT, {}),
}


@pytest.mark.parametrize("name", CASES)
def test_edge_case_has_the_pinned_verdict(name):
    is_valid, public_key, commitment, options = CASES[name]
    assert verify_crafted(public_key, commitment, **options) is is_valid


def test_signature_binds_its_district_and_purpose():
    key = SigningKey(bytes(32))
    signature = key.sign(DISTRICT, Purpose.ENTRY, b"message")
    pairs = [(district, purpose) for district in (DISTRICT, b"e" * 32) for purpose in Purpose]
    valid_pairs = [pair for pair in pairs if is_signature_valid(key.public_key, signature, *pair, b"message")]
    assert valid_pairs == [(DISTRICT, Purpose.ENTRY)]
