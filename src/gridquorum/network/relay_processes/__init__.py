"""Keeps the sockets, TLS, handshakes and rate limits of a validator's clients in other processes.

`RelayingListener` accepts every connection, and passes a client's socket to a relay process. That process
runs the ordinary `Listener`, and exchanges plain frames with the validator in batches. It has only the TLS
key and its connections. If it dies, its clients redial, as after a restart of the validator.
"""

from gridquorum.network.relay_processes.channel import Setup
from gridquorum.network.relay_processes.listener import RelayingListener

__all__ = ["RelayingListener", "Setup"]
