"""However many entries a block rejects, each signer learns its fresh number or its first height."""

from types import SimpleNamespace
from unittest import mock

import pytest

from gridquorum.client.outbox import RECEIPT_TIMEOUTS_S, Outbox
from gridquorum.market.core.block import MAX_LISTED_REJECTION_COUNT
from gridquorum.protocol.blocks import Batch, build_entry_tree
from gridquorum.protocol.client_messages import Receipt
from gridquorum.protocol.payloads import SolveRequest
from tests.client.test_outbox import RecordingConnection
from tests.market.test_verdicts import sign_reading
from tests.membership.changing_district import start_district
from tests.simulator.scheduler import Scheduler, VirtualLoop

BLOCK_COUNT = 3


@pytest.mark.parametrize("index", [0, 200, 383])
@pytest.mark.parametrize("kind", ["replayed reading", "replayed request", "copy"])
def test_client_gets_the_detail_of_a_rejection_among_many(kind, index):
    district, scheduler, connection = start_district(), Scheduler(0), RecordingConnection()
    high = 2 * district.time_ms
    saved = district.sign(SolveRequest(1, high), 1)
    assert district.list_reasons([saved]) == []
    entry, expected = {
        "replayed reading": (sign_reading(district, 1, -60_000), None),
        "replayed request": (district.sign(SolveRequest(1, 1), 1), (high + 1, None)),
        "copy": (saved, (None, district.height)),
    }[kind]
    with mock.patch("asyncio.get_running_loop", lambda: VirtualLoop(scheduler)):
        outbox = Outbox(lambda: [connection], lambda _: None, lambda: 3)
    result, entries = outbox.submit(entry), [entry] * (BLOCK_COUNT * MAX_LISTED_REJECTION_COUNT)
    tree = build_entry_tree((Batch(0, 0, (entry.data,) * len(entries)),))
    for _ in range(BLOCK_COUNT):
        if connection.take_entries():
            outcome, context = district.commit(entries), SimpleNamespace(height=district.height)
            assert len(outcome.listed_rejections) <= MAX_LISTED_REJECTION_COUNT
            assert len(outcome.rejections) == len(entries)
            header = SimpleNamespace(entries_root=tree.root, context=context, outcome=outcome)
            outbox.handle_receipts([Receipt(entry.digest, tree.get_path(index))], header)
            scheduler.run_for(1000 * RECEIPT_TIMEOUTS_S[0] + 500)
    details = result.result(timeout=0).next_sequence, result.result(timeout=0).first_height
    assert details == expected if expected else details[0] > entry.payload.sequence
