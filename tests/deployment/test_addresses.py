"""The HOST:PORT of `--replica`, `--launcher` and `--listen`."""

import pytest

from gridquorum.cli.district import parse_address
from gridquorum.protocol.errors import InputError


@pytest.mark.parametrize(
    ("text", "expected_host"),
    [
        ("replica.example:7390", "replica.example"),
        ("127.0.0.1:7390", "127.0.0.1"),
        ("[::1]:7390", "::1"),
        ("[fe80::1%eth0]:7390", "fe80::1%eth0"),
        ("::1:7390", "::1"),
    ],
)
def test_host_has_no_brackets(text, expected_host):
    assert parse_address("--replica", text) == (expected_host, 7390)


@pytest.mark.parametrize("text", ["[::1]", "[]:7390", "[::1:7390", "::1]:7390", "[::1]:0"])
def test_incomplete_address_is_refused(text):
    with pytest.raises(InputError, match="expected HOST:PORT"):
        parse_address("--replica", text)
