"""Divides the clients' keys, so that one relay process holds and limits all connections of a key.

A client names its shard as the TLS server name, which a listener can read before it begins the handshake.
"""

import re
from typing import Final

from gridquorum.protocol.encoding import PublicKey

# Divisible by each number of relay processes.
SHARD_COUNT: Final = 12

_SERVER_NAME: Final = re.compile(rb"shard-(\d\d)\.gridquorum")


def get_shard(key: PublicKey) -> int:
    return key[0] % SHARD_COUNT


def format_server_name(key: PublicKey) -> str:
    return f"shard-{get_shard(key):02}.gridquorum"


def find_shard(client_hello: bytes) -> int | None:
    """Nothing has proved the result. Compare it with `get_shard` once the key is known."""
    match = _SERVER_NAME.search(client_hello)
    return int(match[1]) if match else None
