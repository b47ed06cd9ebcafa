"""Neither a validator's byte counts nor its link may show whether an entry repeats another site's bid."""

from itertools import count
from random import Random

import pytest

from gridquorum.network import SystemClock
from gridquorum.protocol.blocks import Batch
from gridquorum.protocol.encoding import encode
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.payloads import Bid
from gridquorum.validator.hosting.process import ValidatorProcess, initialize_data_directory
from gridquorum.validator.messages import BatchMessage
from tests.network.support import run_in_loop, wait_until
from tests.network.test_connections import LIMITS, RecordingHandler, connect_member, start_server
from tests.simulator.cluster import Settings
from tests.simulator.district import create_genesis, get_key


@pytest.mark.parametrize("is_forged", [False, True])
@run_in_loop
async def test_bytes_do_not_show_that_a_bid_repeats_another_sites(tmp_path, is_forged):
    genesis, peer = create_genesis(Settings()), RecordingHandler()
    initialize_data_directory(genesis, tmp_path)
    keys = get_key("validator", 0), get_key("tls", 0)
    process = ValidatorProcess(genesis, 0, *keys, tmp_path, SystemClock(), "127.0.0.1")
    listener, card = await start_server(peer, LIMITS._replace(accepts_compression=True, accepts_deltas=True))
    connection = await connect_member(card)
    process.peer_links.add_connection(1, connection)

    sequences = count()

    def measure_bid(site, power_w, forged_indexes=()):
        """Return by how much the reported bytes and those on the wire grow."""
        entry = sign_entry(Bid(site, 1, 1, power_w), get_key("site", site), genesis.fingerprint)
        reported_bytes, wire_bytes = (
            process._create_status_report(0).sent_bytes,
            connection.traffic.sent_bytes,
        )
        process.send_to_peer(
            1, encode(BatchMessage(Batch(0, next(sequences), (entry.data,), forged_indexes), bytes(16)))
        )
        return (
            process._create_status_report(0).sent_bytes - reported_bytes,
            connection.traffic.sent_bytes - wire_bytes,
        )

    private_w = Random(0).randbytes(768)
    first, repeated = measure_bid(1, private_w), measure_bid(1, private_w)
    # The wrong guess has the same bytes in another order. A forged guess names the bid's own key.
    wrong_guess, right_guess = (
        measure_bid(1, power_w, (0,)) if is_forged else measure_bid(site, power_w)
        for site, power_w in ((2, private_w[::-1]), (3, private_w))
    )
    await wait_until(lambda: len(peer.frames) == 4)
    listener.close()
    process._disk.close()
    assert repeated[1] < first[1] / 2
    # Their signatures differ in the number of zero bytes.
    assert abs(right_guess[1] - wrong_guess[1]) <= 8
    assert right_guess[0] == wrong_guess[0] > 0
