"""The records of `history.bin`."""

from collections import defaultdict, namedtuple

import msgspec

_FIELDS = {
    "Start": "genesis",
    "FaultStart": "event mode validators sites is_deferred trigger_height",
    "FaultEnd": "event",
    "BidSigned": "entry_digest site solve round height header_digest parent_digest",
    "EntrySent": "entry_digest",
    "ReceiptAccepted": "entry_digest height entry_index rejection",
    "HeaderAccepted": "height header_digest",
    "RowAccepted": "site height header_digest row",
    "ReadEnded": "sent_ms validator query height reply accepted_digest is_final",
    "BillRead": "validator site height leaves",
    "FinalBillRead": "validator site height leaves",
}
RECORD_TYPES = {name: namedtuple(name, f"time_ms {fields}") for name, fields in _FIELDS.items()}


def read_history(path):
    """Return a list of records for each name. A run that was killed may have left a partial last record."""
    history = defaultdict(list)
    with open(path, "rb") as file:
        while (size := int.from_bytes(file.read(4))) and len(data := file.read(size)) == size:
            name, *fields = msgspec.msgpack.decode(data)
            history[name].append(RECORD_TYPES[name](*fields))
    return history
