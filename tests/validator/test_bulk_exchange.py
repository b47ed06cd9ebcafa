from random import Random

from gridquorum.protocol.bulk_exchange import derive_shared_secrets
from gridquorum.protocol.errors import VerificationError
from gridquorum.protocol.keys import SigningKey


def derive_single_secret(own_key, remote_key):
    try:
        return own_key.derive_shared_secret(remote_key)
    except VerificationError:
        return None


def test_secrets_equal_those_of_single_exchanges():
    random = Random(0)
    own_key, *others = (SigningKey(random.randbytes(32)) for _ in range(20))
    keys = [key.public_key for key in others] + [bytes(32), *(random.randbytes(32) for _ in range(40))]
    expected = [derive_single_secret(own_key, key) for key in keys]
    assert None in expected
    assert derive_shared_secrets(own_key, keys) == expected
    assert derive_shared_secrets(own_key, []) == []
