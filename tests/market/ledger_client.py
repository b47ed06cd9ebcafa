"""Stands in for a `Client`, and commits each entry to a district at once."""

from types import SimpleNamespace

from gridquorum.client.outbox import verify_receipt
from gridquorum.protocol.blocks import Batch, build_entry_tree
from gridquorum.protocol.client_messages import Receipt
from tests.membership.changing_district import ChangingDistrict


class LedgerClient:
    def __init__(self):
        self.district = ChangingDistrict()
        self.district.run_solve()
        self.district.commit()
        self.links = SimpleNamespace(relay=0)
        self.reasons, self.headers = [], {}
        # Called with each entry. It returns the blocks to commit, and the last one begins with the entry.
        self.create_blocks = lambda entry: [[entry]]

    async def submit(self, entry):
        for entries in self.create_blocks(entry):
            tree, outcome = build_entry_tree((Batch(0, 0, (entry.data,)),)), self.district.commit(entries)
            context = SimpleNamespace(height=self.district.height)
            header = SimpleNamespace(entries_root=tree.root, context=context, outcome=outcome)
            self.headers[context.height] = header
        result = verify_receipt(Receipt(entry.digest, tree.get_path(0)), header, entry)
        self.reasons.append(result.rejection)
        return result

    def close(self):
        pass
