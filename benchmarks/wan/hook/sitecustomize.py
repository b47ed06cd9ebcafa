"""Gives each validator of a simulation its own address behind the router. Every interpreter imports this.

A validator's host number is its port. All clients share one host, whose rate has no limit, except
agents on mobile links.
"""

import asyncio
import os
from contextvars import ContextVar

from gridquorum.config.process_settings import prepare_environment

prepare_environment()

from gridquorum.client import SiteClient  # noqa: E402
from gridquorum.network import dialer, listener, tcp  # noqa: E402

LOCAL_PREFIX, REMOTE_PREFIX = "10.1", "10.2"
CLIENT_HOST = 1

own_host = CLIENT_HOST
# By bidding key, and of the dialer that is running.
mobile_hosts, dialing_host = {}, ContextVar("dialing_host", default=None)


def format_address(prefix, host):
    return f"{prefix}.{host >> 8}.{host & 255}"


async def start_listener(self, host, port, start=listener.Listener.start):
    global own_host
    own_host = port
    await start(self, format_address(LOCAL_PREFIX, port), port)


async def connect_address(address, port):
    loop, source = (
        asyncio.get_running_loop(),
        (format_address(LOCAL_PREFIX, dialing_host.get() or own_host), 0),
    )
    start_s = loop.time()
    destination = format_address(REMOTE_PREFIX, port)
    transport, _ = await loop.create_connection(asyncio.Protocol, destination, port, local_addr=source)
    return transport, loop.time() - start_s


def create_site_client(self, verifier, key, site, *arguments, create=SiteClient.__init__, **keywords):
    mobile_hosts[key.public_key] = CLIENT_HOST + 1 + site
    create(self, verifier, key, site, *arguments, **keywords)


async def dial_validator(card, key, *arguments, connect=dialer.connect, **keywords):
    dialing_host.set(mobile_hosts.get(key.public_key))
    return await connect(card, key, *arguments, **keywords)


if os.environ.get("WAN_MOBILE_SITES"):
    SiteClient.__init__, dialer.connect = create_site_client, dial_validator
listener.Listener.start, tcp._connect_address = start_listener, connect_address
if os.environ.get("WAN_OLD_KERNEL"):
    tcp.MIN_RETRANSMISSION_TIMEOUT_US = 200_000
