"""Many entries as one buffer and one matrix, so that a bid or a reading needs no Python object."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import accumulate
from typing import Annotated, Any, Final, NamedTuple, cast

import numpy as np
from numpy.typing import NDArray

from gridquorum.kernels import Indexes, Input, Output, kernel
from gridquorum.protocol.bulk_verification import NO_LANES, LaneFunction, verify_items
from gridquorum.protocol.encoding import DIGEST_SIZE, VECTOR32_SIZE, Digest, decode_power_vector, encode
from gridquorum.protocol.entries import (
    PAYLOAD_OFFSET,
    SIGNATURE_OFFSET,
    Entry,
    decode_payload,
)
from gridquorum.protocol.entry_scanner import (
    BID,
    COLUMN_COUNT,
    FIELD_OFFSET,
    FIELD_SIZE,
    FIRST_NUMBER,
    IS_RELAXED,
    KIND,
    OFFSETS_WH,
    POWER_BOUNDS_W,
    READING,
    SITE,
    SIZE,
    START,
    UNKNOWN,
    ByteArray,
    EntryData,
    scan_entries,
)
from gridquorum.protocol.keys import Purpose
from gridquorum.protocol.payloads import Bid, Reading, get_offsets_wh, get_power_bounds_w
from gridquorum.protocol.units import HORIZON, MARKET_COUNT, VECTOR_SHAPE, Int64Array

_DIGEST_TYPE: Final = np.dtype(f"V{DIGEST_SIZE}")

BoolArray = NDArray[np.bool_]
EntryRows = Annotated[Int64Array, Input(np.int64, "row", COLUMN_COUNT)]


class BidColumns(NamedTuple):
    """One row per bid, in the table's order."""

    indexes: Int64Array
    sites: Int64Array
    solves: Int64Array
    rounds: Int64Array
    views: Int64Array
    has_notice: BoolArray
    is_relaxed: BoolArray
    public_keys: ByteArray


class ReadingColumns(NamedTuple):
    """One row per reading, in the table's order."""

    indexes: Int64Array
    sequences: Int64Array
    times_ms: Int64Array
    registers_wh: Int64Array
    public_keys: ByteArray
    previous_digests: ByteArray
    digests: ByteArray
    offsets_wh: Int64Array
    power_bounds_w: Int64Array

    def select(self, rows: BoolArray) -> "ReadingColumns":
        columns: list[Any] = [column[rows] for column in self]
        return ReadingColumns(*columns)


@dataclass(frozen=True, eq=False, slots=True)
class EntryTable(Sequence[Entry]):
    """Parsed and hashed entries. Indexing builds an Entry, and the columns are built for each call."""

    data: ByteArray
    rows: Int64Array
    # DIGEST_SIZE bytes per entry.
    digests: bytes

    @classmethod
    def parse(cls, encoded: bytes) -> "EntryTable":
        """Keep `encoded`, an array of the entries' bytes, without a copy. Raises DecodeError."""
        data = np.frombuffer(encoded, np.uint8)
        rows, digests, unknown_count = scan_entries(data)
        table = cls(data, rows, digests)
        for index in table.find_kind(UNKNOWN).tolist() if unknown_count else ():
            _fill_row(rows[index], table[index])
        return table

    @classmethod
    def from_entries(cls, entries: Iterable[Entry]) -> "EntryTable":
        return cls.parse(encode([entry.data for entry in entries]))

    @classmethod
    def concatenate(cls, tables: Sequence["EntryTable"]) -> "EntryTable":
        if len(tables) <= 1:
            return tables[0] if tables else cls.from_entries(())
        rows = np.concatenate([table.rows for table in tables])
        offsets = np.array([0, *accumulate(len(table.data) for table in tables[:-1])])
        rows[:, START] += offsets.repeat([len(table.rows) for table in tables])
        digests = b"".join([table.digests for table in tables])
        return cls(np.concatenate([table.data for table in tables]), rows, digests)

    def __len__(self) -> int:
        return len(self.rows)

    def __getitem__(self, index: int) -> Entry:  # type: ignore[override]
        index = range(len(self.rows))[index]
        data = self.get_entry_bytes(index)
        return Entry(
            data, self.get_digest(index), data[:SIGNATURE_OFFSET], decode_payload(data[PAYLOAD_OFFSET:])
        )

    def __iter__(self) -> Iterator[Entry]:
        return map(self.__getitem__, range(len(self.rows)))

    def get_entry_bytes(self, index: int) -> bytes:
        start = self.rows.item(index, START)
        return self.data[start : start + self.rows.item(index, SIZE)].tobytes()

    def get_digest(self, index: int) -> Digest:
        return self.digests[index * DIGEST_SIZE : (index + 1) * DIGEST_SIZE]

    def list_digests(self, indexes: Int64Array | slice = slice(None)) -> list[Digest]:
        digests: list[Digest] = np.frombuffer(self.digests, _DIGEST_TYPE)[indexes].tolist()
        return digests

    def find_kind(self, kind: int) -> Int64Array:
        return np.flatnonzero(self.rows[:, KIND] == kind)

    def list_other_indexes(self) -> Int64Array:
        """Of the entries that are neither bids nor readings."""
        kinds = self.rows[:, KIND]
        return np.flatnonzero((kinds != BID) & (kinds != READING))

    def select(self, indexes: Int64Array) -> "EntryTable":
        """Return a copy that does not refer to this table's buffer."""
        return self.parse(encode([self.get_entry_bytes(index) for index in indexes.tolist()]))

    def read_public_keys(self, indexes: Int64Array) -> ByteArray:
        return self._gather_bytes(self.rows[indexes, START], SIGNATURE_OFFSET)

    def read_bids(self) -> BidColumns:
        rows = self.rows[indexes := self.find_kind(BID)]
        sites, solves, rounds, views, notices, relaxed_flags = rows[:, SITE : IS_RELAXED + 1].T.copy()
        keys = self._gather_bytes(rows[:, START], SIGNATURE_OFFSET)
        return BidColumns(indexes, sites, solves, rounds, views, notices > 0, relaxed_flags > 0, keys)

    def copy_vectors(self, indexes: Int64Array, power_w: Int64Array, target_rows: Int64Array) -> None:
        """Decode the vectors of the bids at `indexes` into the distinct `target_rows` of `power_w`."""
        rows = self.rows.take(indexes, 0)
        starts, sizes = rows[:, START] + rows[:, FIELD_OFFSET], rows[:, FIELD_SIZE]
        _copy_low_words(0, len(rows), self.data, starts, target_rows, power_w)
        for row in np.flatnonzero(sizes > VECTOR32_SIZE).tolist():
            power_w[target_rows[row]] = decode_power_vector(self.data[starts[row] :][: sizes[row]].tobytes())

    def read_readings(self) -> ReadingColumns:
        rows = self.rows[indexes := self.find_kind(READING)]
        return ReadingColumns(
            indexes,
            rows[:, FIRST_NUMBER].copy(),
            rows[:, FIRST_NUMBER + 1].copy(),
            rows[:, FIRST_NUMBER + 2 : OFFSETS_WH].copy(),
            self._gather_bytes(rows[:, START], SIGNATURE_OFFSET),
            self._gather_bytes(rows[:, START] + rows[:, FIELD_OFFSET], DIGEST_SIZE),
            np.frombuffer(self.digests, np.uint8).reshape(-1, DIGEST_SIZE)[indexes],
            rows[:, OFFSETS_WH:POWER_BOUNDS_W].copy(),
            rows[:, POWER_BOUNDS_W:].copy(),
        )

    def _gather_bytes(self, starts: Int64Array, size: int) -> ByteArray:
        """Return a row of `size` bytes for each of `starts`."""
        # The windows overlap, and numpy copies each in one piece.
        count = max(len(self.data) - size + 1, 0)
        windows = np.ndarray((count,), f"V{size}", self.data, strides=(1,))
        return windows[starts].view(np.uint8).reshape(-1, size)


@kernel
def _copy_low_words(
    start: int,
    stop: int,
    data: EntryData,
    offsets: Annotated[Int64Array, Indexes("row", "byte")],
    target_rows: Annotated[Int64Array, Indexes("row", "target")],
    power_w: Annotated[Int64Array, Output(np.int64, "target", *VECTOR_SHAPE)],
) -> None:
    for row in range(start, stop):
        vector, target = data[offsets[row] :], power_w[target_rows[row]]
        if len(vector) >= VECTOR32_SIZE:
            for market in range(MARKET_COUNT):
                for interval in range(HORIZON):
                    byte = 4 * (market * HORIZON + interval)
                    word = (
                        vector[byte] | vector[byte + 1] << 8 | vector[byte + 2] << 16 | vector[byte + 3] << 24
                    )
                    target[market, interval] = np.int32(word)


def _fill_row(row: Int64Array, entry: Entry) -> None:
    """For a rare payload, and for a bid or reading that another MessagePack library has encoded."""
    row[KIND:] = 0
    row[KIND] = cast(int, (payload := entry.payload).__struct_config__.tag)
    if isinstance(payload, Bid):
        field = payload.power_w
        numbers = [payload.site, payload.solve, payload.round, payload.view]
        numbers += (payload.has_notice, payload.is_relaxed)
    elif isinstance(payload, Reading):
        field, numbers = payload.previous_digest, [payload.sequence, payload.time_ms, *payload.registers_wh]
        numbers += (*get_offsets_wh(payload), *get_power_bounds_w(payload))
        row[KIND] = READING
    else:
        return
    row[FIELD_OFFSET : FIRST_NUMBER + len(numbers)] = entry.data.rindex(field), len(field), *numbers


def check_signatures(
    table: EntryTable, indexes: Int64Array, district: Digest, lanes: LaneFunction = NO_LANES
) -> BoolArray:
    """Return whether each of these entries has a valid signature. The checks release the GIL."""
    starts, sizes = table.rows[indexes, START], table.rows[indexes, SIZE]
    return verify_items(table.data, starts, sizes, Purpose.ENTRY + district, lanes)


# Returns what `check_signatures` does, by any means.
SignatureChecker = Callable[[EntryTable, Int64Array, Digest], BoolArray]
