"""Rewrites the golden vectors. A change in them means that old and new validators cannot share a ledger."""

from tests.audit.ledgers import get_ledger
from tests.golden import encodings, transition

if __name__ == "__main__":
    encodings.write_vectors()
    transition.write_ledger(get_ledger().genesis, [stored.block for stored in get_ledger().blocks])
