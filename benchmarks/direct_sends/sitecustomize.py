"""Prototypes of two rivals to relays, for runs without faults. They replace methods in every process.

    DIRECT=all PYTHONPATH=benchmarks/direct_sends python -m benchmarks.resolve --solves 0 --min-rounds 100

`all`: each site sends its bid to every validator, which groups the bids into the same batches as its peers.
`leader`: each site's relay is the first leader. With LINK set, the link model applies as well.
"""

import os
import runpy
from collections import defaultdict
from pathlib import Path

from gridquorum.config.process_settings import prepare_environment

prepare_environment()

from gridquorum.client import client, site_client  # noqa: E402
from gridquorum.protocol.blocks import Batch  # noqa: E402
from gridquorum.protocol.client_messages import Submit  # noqa: E402
from gridquorum.protocol.encoding import encode  # noqa: E402
from gridquorum.protocol.entries import parse_entry  # noqa: E402
from gridquorum.validator import limits, node, peer_links  # noqa: E402

# By round and group, the bids that this validator has received.
groups = defaultdict(dict)


def connect_to_all(site, *arguments, initialize=site_client.SiteClient.__init__):
    initialize(site, *arguments)
    site.links.candidate_count = site.verifier.committee.size
    site.links.set_width(site.links.candidate_count)


def send_bid_to_all(site, entry):
    for validator, connection in site.links.connections.items():
        tag = site._mac_keys[validator].compute_tag(entry.digest)
        connection.send(encode(Submit(entry.data, tag, needs_receipt=False)))


def receive_bid(validator, sender, message, receive=node.Node.receive_from_client):
    if not (isinstance(message, Submit) and message.authenticator):
        receive(validator, sender, message)
        return
    entry, size = parse_entry(message.entry), validator.committee.size
    bid, group_index = entry.payload, entry.payload.site % size
    if (
        validator._authenticator._mac_keys[entry.public_key].compute_tag(entry.digest)
        != message.authenticator
    ):
        return
    # As with relays, one validator checks each signature.
    if group_index == validator.index and not entry.is_signature_valid(validator.committee.district):
        return
    key = (bid.solve << 20 | bid.round, group_index)
    groups[key][bid.site] = entry
    if len(groups[key]) == len(range(group_index, len(validator.roster.sites), size)):
        entries = tuple(entry for _, entry in sorted(groups.pop(key).items()))
        batch = Batch(group_index, key[0], tuple(entry.data for entry in entries))
        batch.__dict__["entries"] = entries
        state, now_ms = validator.chain.tip.state, validator._clock.get_monotonic_ms()
        validator.dissemination._add(batch, group_index, True, state, now_ms)


def prefer_leader(count, key, first_validator, create_order=client.create_validator_order):
    return create_order(count, key, None if first_validator is None else 0)


def allow_one_relay(relay_limits, site_count, _, initialize=limits.Limits.__init__):
    initialize(relay_limits, site_count, 1)


if os.environ["DIRECT"] == "all":
    site_client.SiteClient.__init__, site_client.SiteClient.submit_bid = connect_to_all, send_bid_to_all
    node.Node.receive_from_client = receive_bid
else:
    client.create_validator_order, limits.Limits.__init__ = prefer_leader, allow_one_relay
    peer_links.ALL_PEERS_CPU_SHARE *= 30
if os.environ.get("LINK"):
    link_model = runpy.run_path(str(Path(__file__).parents[1] / "link_model" / "sitecustomize.py"))
