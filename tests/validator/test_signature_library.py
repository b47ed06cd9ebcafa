"""A validator whose libsodium would split it from the others does not start."""

import pytest
from nacl.exceptions import BadSignatureError

from gridquorum.network import SystemClock
from gridquorum.protocol import keys
from gridquorum.protocol.errors import ServiceError
from gridquorum.validator.hosting.process import ValidatorProcess, initialize_data_directory
from tests.simulator.cluster import Settings
from tests.simulator.district import create_genesis, get_key


def refuse_signature(*_):
    raise BadSignatureError


@pytest.mark.parametrize(
    ("name", "replacement"),
    [
        ("crypto_sign_open", lambda *_: b""),
        ("crypto_sign_open", refuse_signature),
        ("crypto_core_ed25519_is_valid_point", lambda _: True),
    ],
)
def test_validator_refuses_a_library_with_other_verdicts(tmp_path, monkeypatch, name, replacement):
    initialize_data_directory(genesis := create_genesis(Settings()), tmp_path)
    monkeypatch.setattr(keys, name, replacement)
    with pytest.raises(ServiceError, match="libsodium"):
        ValidatorProcess(
            genesis, 0, get_key("validator", 0), get_key("tls", 0), tmp_path, SystemClock(), "127.0.0.1"
        )
