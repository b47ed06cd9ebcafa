"""The script through which the next release has this one execute its blocks."""

from contextlib import suppress
from io import BytesIO

from gridquorum.protocol.blocks import Context
from gridquorum.protocol.changes import Recovery
from gridquorum.protocol.encoding import encode
from gridquorum.validator.execution import execute_batches, execute_genesis
from gridquorum.validator.upgrades.executor_script import _serve_requests, read_frame, write_frame
from tests.market.district import District


def test_recovery_block_has_its_signed_digest():
    genesis = District(4).genesis
    parent = execute_genesis(genesis)
    view = parent.state.roster.committee.last_view
    context = Context(0, view, 1, 0, parent.header.digest, parent.state.time_ms + 1, closes_round=False)
    block = execute_batches(parent.state, context, (), recovery=Recovery(())).block
    requests, responses = BytesIO(), BytesIO()
    write_frame(requests, encode(genesis))
    write_frame(requests, ("execute", encode(block), 0))
    with suppress(EOFError):
        _serve_requests(BytesIO(requests.getvalue()), responses)
    assert read_frame(BytesIO(responses.getvalue())) == block.header.digest
