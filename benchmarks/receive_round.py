"""Times what a validator does with a full round's batches before it executes them, and counts their bytes.

    python -m benchmarks.receive_round [--sites 400 4000] [--repeats 5]

The sites are synthetic: a tenth of each vector's values changes from round to round.
"""

import argparse
import gc
import tempfile
import time
from pathlib import Path

import numpy as np

from gridquorum import market
from gridquorum.network.framing import FrameDecoder, FrameEncoder
from gridquorum.protocol.authenticators import MacKey
from gridquorum.protocol.blocks import MAX_BATCH_ENTRY_COUNT, Batch
from gridquorum.protocol.encoding import decode_union, encode, encode_power_vector
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.payloads import Bid
from gridquorum.protocol.units import VECTOR_SHAPE
from gridquorum.protocol.votes import Committee
from gridquorum.storage.disk import FileDisk
from gridquorum.storage.store import Store
from gridquorum.validator.batches.authentication import BatchAuthenticator
from gridquorum.validator.batches.dissemination import Dissemination
from gridquorum.validator.batches.segments import create_batch_compressor
from gridquorum.validator.hosting.allocator import tune_allocator
from gridquorum.validator.limits import Limits
from gridquorum.validator.messages import BatchMessage, PeerMessage, get_batch_end
from gridquorum.validator.signatures.cache import SignatureCache
from tests.market.district import create_genesis, create_key

VALIDATOR_COUNT = 31


def create_rounds(genesis, validator_key, round_count):
    """Yield each round's relays and the bytes that each has sent."""
    random, site_count, district = np.random.default_rng(1), len(genesis.sites), genesis.fingerprint
    keys = [create_key("bid", site) for site in range(site_count)]
    mac_keys = [MacKey(key, validator_key.public_key, district) for key in keys]
    links = [(FrameEncoder(), create_batch_compressor()) for _ in range(VALIDATOR_COUNT)]
    power_w = random.integers(0, 400_000, (site_count, *VECTOR_SHAPE))
    for number in range(1, round_count + 1):
        power_w[:, 0, 30:49] += random.integers(-999, 999, (site_count, 19))
        chunks = []
        for relay, (encoder, compressor) in enumerate(links):
            sites = random.permutation(range(relay, site_count, VALIDATOR_COUNT)).tolist()
            for start in range(0, len(sites), MAX_BATCH_ENTRY_COUNT):
                entries = {
                    site: sign_entry(
                        Bid(site, 1, number, encode_power_vector(power_w[site])), keys[site], district
                    )
                    for site in sites[start : start + MAX_BATCH_ENTRY_COUNT]
                }
                tags = b"".join(mac_keys[site].compute_tag(entry.digest) for site, entry in entries.items())
                batch = Batch(relay, number, tuple(entry.data for entry in entries.values()))
                frame = encode(BatchMessage(batch, tags))
                chunks.append((relay, encoder.encode(frame, compressor, get_batch_end(frame))))
        yield chunks


def measure_rounds(site_count, repeat_count, directory):
    """Return the last round's bytes per bid, and the least CPU ms of receiving and of logging."""
    genesis, key = create_genesis(site_count), create_key("vote", 0)
    district = genesis.fingerprint
    authenticator = BatchAuthenticator(key, district, genesis.sites, SignatureCache(district, 1))
    committee = Committee(district, 0, (None,) * VALIDATOR_COUNT, 4096)
    dissemination = Dissemination(
        committee, 0, Limits(site_count, VALIDATOR_COUNT), authenticator, None, lambda: 0
    )
    decoders, store = (
        [FrameDecoder() for _ in range(VALIDATOR_COUNT)],
        Store.create(FileDisk(directory), district),
    )
    times_ms = []
    for number, chunks in enumerate(create_rounds(genesis, key, repeat_count + 1), 1):
        gc.freeze()
        start_s = time.thread_time()
        dissemination.open_round(market.OpenRound(1, number, frozenset(range(site_count))), 0)
        for relay, data in chunks:
            decoders[relay].buffer += data
            message = decode_union(decoders[relay].take_frame(1 << 21, True, True), PeerMessage)
            dissemination.receive(relay, message, 0, 100 * number)
        batches = tuple(pooled.batch for pooled in dissemination.predict_batches())
        received_s = time.thread_time()
        store.stage_batches(batches)()
        times_ms.append((1000 * (received_s - start_s), 1000 * (time.thread_time() - received_s)))
        if dissemination.collection.missing_sites:
            raise RuntimeError(f"bids of round {number} were not authenticated")
        dissemination.record_block(batches, True)
    return sum(len(data) for _, data in chunks) / site_count, *np.min(times_ms[1:], 0)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--sites", type=int, nargs="+", default=[400, 4000])
    parser.add_argument("--repeats", type=int, default=5)
    options = parser.parse_args()
    print("sites  bytes per bid, with its tag  CPU ms: receiving  log")
    for site_count in options.sites:
        tune_allocator(site_count)
        with tempfile.TemporaryDirectory() as name:
            size, receive_ms, log_ms = measure_rounds(site_count, options.repeats, Path(name))
        print(f"{site_count:5}{size:29.0f}{receive_ms:19.1f}{log_ms:6.1f}")


if __name__ == "__main__":
    main()
