"""The bids, bounds and fallbacks that sites signed, and their meters' readings."""

import math
from typing import NamedTuple

import numpy as np
from msgspec.msgpack import decode, encode

from tests.promises.checker import wire
from tests.promises.checker.readings import Meters, compute_net_wh, compute_steps_wh


class PeakCharge(NamedTuple):
    """A tariff's terms for one interval. `month` is the first interval of its month."""

    micros_per_kw: int
    base_w: int
    month: int
    masked_base_w: int


def _encode_limit_tariff(limit):
    """A shared limit is an offer at a price of 0, which nobody signs."""
    limits = np.repeat(np.array([limit.max_import_w, limit.max_export_w], "<i4"), wire.HORIZON).tobytes()
    terms = bytes(len(limits)), limits, None, None, None, True, None, False, [], None
    return encode([wire.TARIFF_TAG, limit.site, 0, 0, *terms, limit.excess_price_micros_per_kwh])


class SignedEntries:
    """The entries that the ledger accepted, by tag and site. A signature is checked when it is relied on."""

    def __init__(self, district, ledger):
        self._district = district
        self._bids, self._declarations = {}, {}
        # By feeder and market: each restriction's height, first interval and limits.
        self._restrictions = {}
        # By solve: the sites with a relaxed bid.
        self.relaxed_sites = {}
        self.meters, self.first_ruling_height = Meters(district, ledger), math.inf
        if limit := district.shared_limit:
            self._declarations[wire.TARIFF_TAG, limit.site] = [(0, bytes(96) + _encode_limit_tariff(limit))]
        for height, block in ledger.blocks.items():
            for entry in block.list_accepted_entries():
                tag, site, *fields = decode(entry[96:])
                if tag == wire.BID_TAG:
                    self._bids[site, *fields[:2]] = entry
                    if any(fields[5:6]):
                        self.relaxed_sites.setdefault(fields[0], set()).add(site)
                elif tag in (wire.FALLBACK_TAG, wire.BOUNDS_TAG, wire.TARIFF_TAG):
                    self._declarations.setdefault((tag, site), []).append((height, entry))
                elif tag == wire.RULING_TAG:
                    self.first_ruling_height = min(self.first_ruling_height, height)
                elif tag == wire.RESTRICTION_TAG and district.is_entry_signed_by(
                    entry, district.feeder_keys[site]
                ):
                    _, market, first_interval, pairs_w, repeat_count = fields
                    restriction = (height, first_interval, pairs_w + pairs_w[-1:] * repeat_count)
                    self._restrictions.setdefault((site, market), []).append(restriction)

    def select_unruled(self, documents):
        return [document for document in documents if document.height < self.first_ruling_height]

    def get_bid_w(self, site, solve, round_number):
        """Return None unless the site has signed a bid that is not relaxed."""
        entry = self._bids.get((site, solve.number, round_number))
        is_valid = entry and self._district.is_entry_signed_by(entry, self._district.sites[site].key)
        return wire.decode_vector(bid[4]) if is_valid and not any((bid := decode(entry[96:]))[7:8]) else None

    def list_bids_w(self, site, solve):
        entries = (entry for key, entry in self._bids.items() if key[:2] == (site, solve.number))
        return [wire.decode_vector(decode(entry[96:])[4]) for entry in entries]

    def get_bounds_w(self, site, height):
        change = self._find_declaration(wire.BOUNDS_TAG, site, height)
        bounds = np.array(change[3] if change else self._district.sites[site].bounds)
        return -bounds[:, 1:], bounds[:, :1]

    def compute_feeder_limits_w(self, feeder, market, solve):
        """Return the draw and the supply limit of each interval, as of the solve's last terms."""
        approved_w, restricted_w = self._district.feeder_limits_w[feeder, market], {}
        for height, first_interval, pairs_w in self._restrictions.get((feeder, market), []):
            if height <= solve.terms_height:
                restricted_w.update(enumerate(pairs_w, first_interval))
        intervals = range(solve.first_interval, solve.first_interval + wire.HORIZON)
        return np.minimum([restricted_w.get(interval, approved_w) for interval in intervals], approved_w).T

    def find_contract_w(self, site, solve):
        """Return a grid connection's import and export limit in the solve's first interval, or None."""
        # After a jump of its clock, an agent may omit the current interval, whose earlier limits stay.
        for height in range(solve.terms_height, 0, -1):
            if (tariff := self._find_declaration(wire.TARIFF_TAG, site, height)) is None:
                break
            if (column := solve.first_interval - tariff[3]) != -1:
                return wire.decode_vector(tariff[5])[:, column % wire.HORIZON]
            if tariff[6] is not None:
                return tariff[6]
        return None

    def find_tariff_limits_w(self, site, solve):
        """Return a grid connection's import and export limit by interval, or None."""
        if (tariff := self._find_declaration(wire.TARIFF_TAG, site, solve.terms_height)) is None:
            return None
        return np.roll(wire.decode_vector(tariff[5]), tariff[3] - solve.first_interval, 1)

    def find_offered_limits_w(self, site, solve):
        """Return the import and the export limit by interval, or None unless the tariff is an offer."""
        tariff = self._find_declaration(wire.TARIFF_TAG, site, solve.terms_height)
        return self.find_tariff_limits_w(site, solve) if tariff and any(tariff[9:10]) else None

    def has_price_range(self, site, solve):
        """Whether the prices of the site's tariff only bound its marginal cost, as with several grids."""
        return any(self._find_declaration(wire.TARIFF_TAG, site, solve.terms_height)[11:13])

    def get_excess_price(self, site, solve):
        tariff = self._find_declaration(wire.TARIFF_TAG, site, solve.terms_height)
        return sum(tariff[14:15]) if tariff else 0

    def list_member_keys(self, key):
        """Return the meters whose negative sum is the flow of a shared limit's `key`, or else None."""
        sites = self._district.sites
        return (
            None if key in self.meters else [site.meter_key for site in sites if not site.is_grid_connection]
        )

    def list_import_prices(self, interval, max_height):
        """Return the interval's import price in each tariff up to `max_height`, and that of an excess."""
        tariffs = (
            decode(entry[96:])
            for (tag, _), declarations in self._declarations.items()
            for height, entry in declarations
            if tag == wire.TARIFF_TAG and height <= max_height
        )
        return [
            int(wire.decode_vector(item[4])[0, (interval - item[3]) % wire.HORIZON]) + surcharge
            for item in tariffs
            for surcharge in (0, *item[14:15])
        ]

    def compute_held_w(self, row, previous_row, height):
        """The last schedule where it reaches, and beyond it the fallback or else its own daily repeat."""
        intervals = row.first_interval + np.arange(wire.HORIZON)
        power_w, is_covered = np.zeros_like(row.power_w), np.zeros(wire.HORIZON, bool)
        if previous_row:
            offsets = intervals - previous_row.first_interval
            power_w, is_covered = previous_row.power_w[:, offsets % wire.HORIZON], offsets < wire.HORIZON
        if fallback := self._find_declaration(wire.FALLBACK_TAG, row.site, height):
            fallback_w = wire.decode_vector(fallback[4])[:, (intervals - fallback[3]) % wire.HORIZON]
            power_w = np.where(is_covered, power_w, fallback_w)
        return power_w

    def list_grid_terms(self, site, interval, max_height):
        """Return each tariff's height, its first solve, and the interval's terms.

        Those are the prices, the limits, the peak charge, the supply and draw of its other devices,
        and the excess price.
        """
        tariffs = []
        for height, entry in self._declarations.get((wire.TARIFF_TAG, site), []):
            if height <= max_height:
                tariff = decode(entry[96:])
                rows = np.vstack(list(map(wire.decode_vector, tariff[4:6])))
                column, charge = (interval - tariff[3]) % wire.HORIZON, None
                if tariff[8]:
                    rate, bases_w, months, masked_base_w = tariff[8]
                    charge = PeakCharge(rate, bases_w[column], months[interval >= months[1]], masked_base_w)
                own_w = wire.decode_vector(tariff[10])[:, column].tolist() if any(tariff[10:11]) else [0, 0]
                tariffs.append(
                    (height, tariff[7], [*rows[:, column].tolist(), charge, *own_w, sum(tariff[14:15])])
                )
        return tariffs

    def project_mean_w(self, key, solve, interval=None):
        """Return the mean of `interval`, or else the solve's first, at a meter's latest power; or None."""
        if member_keys := self.list_member_keys(key):
            means_w = [self.project_mean_w(item, solve, interval) for item in member_keys]
            return None if any(item is None for item in means_w) else -sum(means_w) * [1, 0]
        start_ms = (interval or solve.first_interval) * wire.INTERVAL_MS
        readings = self.meters[key].select(solve.terms_height)
        if len(readings) < 2 or (first := readings.find_reading(start_ms)) is None:
            return None
        earlier, last = readings[-2:]
        span_count = (start_ms + wire.INTERVAL_MS - last.time_ms) / max(last.time_ms - earlier.time_ms, 1)
        return 4 * compute_net_wh(
            compute_steps_wh(first, last) + compute_steps_wh(earlier, last) * span_count
        )

    def _find_declaration(self, tag, site, max_height):
        for height, entry in reversed(self._declarations.get((tag, site), [])):
            if height <= max_height and (
                self._district.is_shared_limit(site)
                or self._district.is_entry_signed_by(entry, self._district.sites[site].key)
            ):
                return decode(entry[96:])
        return None
