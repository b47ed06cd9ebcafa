"""The wire format, as far as the promises need it. Every record is a MessagePack array in field order."""

from collections import namedtuple
from functools import cache, cached_property
from hashlib import sha256
from itertools import pairwise

import numpy as np
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from msgspec.msgpack import decode, encode

HEADER_QUERY, BLOCK_QUERY, SCHEDULE_QUERY = range(3)
READ_FAILURE_TAG, BLOCK_TAG = 4, 3
BID_TAG, FALLBACK_TAG, BOUNDS_TAG, READING_TAG, RESTRICTION_TAG = 1, 2, 3, 5, 8
RULING_TAG, SAMPLED_READING_TAG, TARIFF_TAG = 22, 26, 31
READING_TAGS = (READING_TAG, SAMPLED_READING_TAG)
FINALIZE = 1
INFEASIBLE, TIMEOUT, INTERRUPTED, UNCONVERGED, WITHDRAWN, SUPERSEDED, ERROR = range(7)
ROLL, CORRECTION = 0, 3
HORIZON = DAY_INTERVAL_COUNT = 96
INTERVAL_MS = 900_000
REGISTER_MODULUS = 1 << 32
QWH_PER_KWH = 4000
PRICE_BITS = 24
MERKLE_FANOUT = 8

ReadResult = namedtuple("ReadResult", "headers certificate batches leaves")
# `rest` is a correction's: the start of its set-points, their power, and the row without their change.
Row = namedtuple("Row", "site first_interval round power_w is_cut rest", defaults=(None, None))
# The ratings are by market, and the others by register.
MeterCard = namedtuple("MeterCard", "ratings_w resolutions_wh ages_ms")
SharedLimit = namedtuple("SharedLimit", "site max_import_w max_export_w excess_price_micros_per_kwh")
# `feeders` is by market.
Site = namedtuple("Site", "name key meter_key feeders is_grid_connection bounds")
Flag = namedtuple("Flag", "site rule validator feeder case", defaults=(None, 0))


def hash_leaf(data):
    return sha256(b"\0" + data).digest()


def compute_merkle_root(digests):
    while len(digests) > 1:
        groups = (digests[first : first + MERKLE_FANOUT] for first in range(0, len(digests), MERKLE_FANOUT))
        digests = [sha256(b"\1" + b"".join(group)).digest() for group in groups]
    return digests[0] if digests else bytes(32)


def decode_vector(data):
    """Low words as int32, then each value's multiple of 2^32 as int8, without trailing zeros."""
    low_size = 8 * HORIZON
    high = np.frombuffer(data[low_size:].ljust(2 * HORIZON, b"\0"), np.int8).astype(np.int64)
    return (np.frombuffer(data[:low_size], "<i4") + (high << 32)).reshape(2, HORIZON)


def convert_prices(*vectors):
    """Return the sum of the price vectors in micros per kWh."""
    prices = sum(np.frombuffer(vector, "<i8").reshape(2, HORIZON) for vector in vectors)
    return (prices * 1_000_000 + (1 << PRICE_BITS - 1)) >> PRICE_BITS


def decode_rows(schedule_leaves):
    return [
        Row(*fields[:3], decode_vector(fields[3]), _decode_cells(*fields[5:6]), *fields[6:7])
        for fields in map(decode, schedule_leaves[1:])
    ]


def _decode_cells(cells=()):
    """A bitmap, or the lengths of the runs that are in turn outside the set and in it."""
    if isinstance(cells, bytes):
        bits = np.unpackbits(np.frombuffer(cells, np.uint8))
    else:
        bits = (np.arange(len(cells)) % 2).repeat(np.array(cells, np.int64))
    return np.pad(bits, (0, 2 * HORIZON - len(bits))).reshape(2, HORIZON) > 0


@cache
def is_signed(key, signature, message):
    try:
        Ed25519PublicKey.from_public_bytes(key).verify(signature, message)
    except InvalidSignature:
        return False
    return True


class Header:
    def __init__(self, fields):
        self.fields = fields
        self.epoch, self.view, self.height, _, self.parent_digest, self.time_ms = fields[0][:6]
        self.entries_root = fields[2]
        self.digest = sha256(encode([b"header", fields])).digest()

    @cached_property
    def outcome(self):
        return decode(self.fields[6])

    @property
    def open_solve(self):
        """The solve's number, its first interval and its shift; or None."""
        solve = self.outcome[1]
        return solve and (solve[0], solve[2], solve[6])

    @property
    def revision_round(self):
        """Before rules version 4, no solve was revised."""
        return next(iter(self.outcome[1][10:]), 1)

    @property
    def trigger(self):
        return self.outcome[1][1]

    @property
    def target_time_ms(self):
        """The time up to which the open solve's shift includes the drift. 0 before rules version 4."""
        return next(iter(self.outcome[1][11:]), 0)

    @property
    def solve_end(self):
        """The solve's number, round count and cause of failure, and whether it is retried; or None."""
        end = self.outcome[2]
        return end and (end[0], end[2], end[5] and end[5][3], end[6])

    @property
    def schedule(self):
        """The solve, height and root of the schedule in force; or None."""
        return self.outcome[3] and tuple(self.outcome[3][:3])

    @property
    def bills(self):
        """The interval, height and root of the latest bills; or None."""
        return self.outcome[8]

    @property
    def final_day(self):
        """The end interval, height and root of the latest final day; or None."""
        return next(iter(self.outcome[21:22]), None)

    @property
    def drift_accounts(self):
        """By market: the drift, and how much of it is repaid, scheduled, carried and written off."""
        return [account[:5] for account in self.outcome[7]]

    @cached_property
    def rejections(self):
        reasons = {entry_index: reason for entry_index, _, reason, *_ in self.outcome[4]}
        # Many for one reason are a bitmap, or the lengths of runs that are in turn accepted and rejected.
        for reason, packed in self.outcome[15] if len(self.outcome) > 15 else ():
            if isinstance(packed, bytes):
                bits = "".join(f"{byte:08b}" for byte in packed)
            else:
                bits = "".join(str(run % 2) * length for run, length in enumerate(packed))
            reasons |= {index: reason for index, bit in enumerate(bits) if bit == "1"}
        return reasons

    @cached_property
    def flags(self):
        return [Flag(*flag[:4], *flag[7:8]) for flag in self.outcome[5]]


def parse_reply(reply):
    """Return None for a refusal. Raise ValueError for anything that is neither that nor a result."""
    try:
        tag, _, *fields = decode(reply)
        if tag == READ_FAILURE_TAG:
            return None
        (headers, certificate), batches, leaves = fields[:3]
        return ReadResult([Header(header) for header in headers], certificate, batches, leaves)
    except (TypeError, IndexError) as error:
        raise ValueError(str(error)) from error


class District:
    def __init__(self, genesis):
        self.fingerprint = sha256(encode([b"genesis", genesis])).digest()
        self.first_interval = genesis[1]
        self.validator_keys = [card[2] for card in genesis[2]]
        feeders = {card[0]: index for index, card in enumerate(genesis[4])}
        self.feeder_keys = [card[1] for card in genesis[4]]
        self.check_meter_keys = [card[2][1] for card in genesis[4]]
        self.sites = [
            Site(
                card[0],
                card[2],
                card[3][1],
                list(map(feeders.get, card[4] if isinstance(card[4], list) else [card[4]] * 2)),
                *card[5:7],
            )
            for card in genesis[3]
        ]
        meters = [card[3] for card in genesis[3]] + [card[2] for card in genesis[4]]
        self.meter_cards = {
            key: MeterCard(values[:2], values[2:6] or [1] * 4, values[6:] or [1000] * 4)
            for _, key, values in meters
        }
        self.tolerance_w = genesis[6][0]
        self.starting_prices = [price * 1_000_000 >> PRICE_BITS for price in genesis[6][7]]
        self.feeder_loss_ppm = genesis[6][11][2]
        self.shift_cap_ppm = genesis[6][11][4]
        self.deviation_adder_micros_per_kwh = genesis[6][11][8]
        self.deposit_micros_per_kw = genesis[6][11][9]
        # The parameters of later releases follow those of the first, by name.
        named = genesis[6][13] if len(genesis[6]) > 13 else {}
        self.price_cap_micros_per_kwh = named.get("billing.price_cap_micros_per_kwh", 4_000_000)
        scarcity_cap_ppm = named.get("billing.scarcity_cap_ppm", 250_000)
        self.scarcity_cap_micros_per_kwh = self.price_cap_micros_per_kwh * scarcity_cap_ppm // 1_000_000
        self.peak_micros_per_kw = named.get("billing.peak_charge_micros_per_kw", 0)
        self.final_run_delay_day_count = named.get("billing.final_run_delay_day_count", 7)
        self.shared_limit = None
        values = [named.get(f"shared_limit.{name}", 0) for name in SharedLimit._fields[1:]]
        if any(values):
            self.shared_limit = SharedLimit(len(self.sites) - 1, *values)
            del self.meter_cards[self.sites[-1].meter_key]
        self.parents = [feeders.get(named.get(f"feeders.{name}.parent")) for name in feeders]
        # By feeder and market: the draw and the supply limit.
        self.feeder_limits_w = {
            (feeder, market): named[key]
            for name, feeder in feeders.items()
            for market, market_name in enumerate(("electricity", "heat"))
            if (key := f"feeders.{name}.{market_name}.max_w") in named
        }
        self.validator_count = len(self.validator_keys)
        self.quorum = self.validator_count - (self.validator_count - 1) // 3

    def is_shared_limit(self, site):
        return self.shared_limit is not None and site == self.shared_limit.site

    def list_path(self, feeder):
        """Return the feeder and its ancestors."""
        return [] if feeder is None else [feeder, *self.list_path(self.parents[feeder])]

    def list_site_feeders(self, site):
        """Return all feeders that carry any of its flow."""
        return [item for feeder in self.sites[site].feeders for item in self.list_path(feeder)]

    def list_children(self, feeder):
        return [child for child, parent in enumerate(self.parents) if parent == feeder]

    def find_attached_sites(self, feeder):
        """Return a mask by site and market."""
        return np.array([[item == feeder for item in site.feeders] for site in self.sites])

    def find_covered_sites(self, feeder):
        """Like `find_attached_sites`, but with the sites of its descendants."""
        return np.array([[feeder in self.list_path(item) for item in site.feeders] for site in self.sites])

    def compute_feeder_prices(self, summary):
        """Return a schedule's prices by feeder, and the district's under None."""
        premiums = dict(summary[5])
        return {
            feeder: convert_prices(
                summary[2], *(premiums[item] for item in self.list_path(feeder) if item in premiums)
            )
            for feeder in (None, *range(len(self.parents)))
        }

    def spread_to_sites(self, by_feeder):
        """Return by site and market the value of its feeder. The values begin with the market."""
        return np.array(
            [[by_feeder[item][market] for market, item in enumerate(site.feeders)] for site in self.sites]
        )

    def is_proof_valid(self, result):
        """Whether a quorum of different validators voted to finalize the header or a descendant."""
        last = result.headers[-1]
        _, statement, signers, signatures = result.certificate
        message = b"gridquorum/1/vote" + self.fingerprint + encode(statement)
        valid_signers = {
            signer
            for signer, signature in zip(signers, signatures, strict=False)
            if signer < self.validator_count and is_signed(self.validator_keys[signer], signature, message)
        }
        return (
            all(child.parent_digest == parent.digest for parent, child in pairwise(result.headers))
            and statement == [FINALIZE, last.epoch, last.view, last.digest]
            and len(valid_signers) >= self.quorum
        )

    def is_entry_signed_by(self, entry, key):
        return is_signed(key, entry[32:96], b"gridquorum/1/ntry" + self.fingerprint + entry[96:])
