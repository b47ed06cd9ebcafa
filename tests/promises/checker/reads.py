"""Honest replicas answer with the same bytes, and a client accepts nothing else from any replica."""

from hashlib import sha256

from msgspec.msgpack import decode, encode

from tests.promises.checker import wire


def check_reads(district, history, ledger, timeline, verdict):
    finalized_digests = {height: block.header.digest for height, block in ledger.blocks.items()}
    for read in history["ReadEnded"]:
        is_honest = timeline.is_honest(read.validator, read.sent_ms, read.time_ms)
        location = f"validator {read.validator}'s answer to query {read.query} for height {read.height}"
        try:
            result = read.reply and wire.parse_reply(read.reply)
        except ValueError:
            result = None
            if is_honest:
                verdict.fail("identical", f"{location} is malformed")
        if not result:
            if read.accepted_digest is not None:
                verdict.fail("no_invention", f"a client returned a value although {location} has none")
            continue
        header, is_proved = result.headers[0], district.is_proof_valid(result)
        if is_proved:
            verdict.count("no_fork")
            if finalized_digests.setdefault(header.height, header.digest) != header.digest:
                verdict.fail("no_fork", f"two different blocks are finalized at height {header.height}")
        height = header.height if read.height is None else read.height
        is_true = is_proved and _matches_ledger(read.query, result, height, ledger)
        if is_honest:
            verdict.count("identical")
            if not is_true:
                verdict.fail("identical", f"{location} differs from the ledger")
        if read.accepted_digest is not None:
            verdict.count("no_invention")
            if not is_proved or read.accepted_digest != _hash_true_value(read.query, height, ledger):
                verdict.fail("no_invention", f"a client accepted {location}, which is not the ledger's")
            if read.height is None and timeline.first_seen_ms.get(height + 1, read.sent_ms) < read.sent_ms:
                verdict.count("lagging replies")
        elif not is_true:
            verdict.count("false replies refused")


def check_followers(history, ledger, verdict):
    """The headers that the observer followed, the prices that sites answered, and the rows that they hold."""
    for name in ("HeaderAccepted", "BidSigned", "RowAccepted"):
        for record in history[name]:
            verdict.count("no_invention")
            header = ledger.get_header(record.height)
            if header is None or header.digest != record.header_digest:
                if name == "BidSigned" and _may_be_abandoned(record, header, ledger):
                    verdict.count("answers to abandoned blocks")
                    continue
                verdict.fail("no_invention", f"a {name} at height {record.height} is not the ledger's")
            elif name == "RowAccepted":
                leaves = ledger.get_schedule_leaves(record.height) or []
                if leaves[1 + record.site : 2 + record.site] != [record.row]:
                    verdict.fail("no_invention", f"site {record.site} holds a false row at {record.height}")


def _may_be_abandoned(bid, header, ledger):
    """Only the block right after a round's opener is answered early, and only a new leader replaces it."""
    parent = ledger.get_header(bid.height - 1)
    if bid.round == 1 or parent is None or parent.digest != bid.parent_digest:
        return False
    return header is None or header.view > parent.view + 1


def _matches_ledger(query, result, height, ledger):
    block = ledger.blocks.get(height)
    return (
        block is not None
        and result.headers[0].digest == block.header.digest
        and result.batches == (block.batches if query == wire.BLOCK_QUERY else [])
        and result.leaves == (ledger.get_schedule_leaves(height) if query == wire.SCHEDULE_QUERY else [])
    )


def _hash_true_value(query, height, ledger):
    if (block := ledger.blocks.get(height)) is None:
        return None
    value = block.header.fields
    if query == wire.BLOCK_QUERY:
        value = [wire.BLOCK_TAG, value, block.batches]
    elif query == wire.SCHEDULE_QUERY:
        leaves = [decode(leaf) for leaf in ledger.get_schedule_leaves(height) or ()]
        value = [leaves[0], leaves[1:]] if leaves else None
    return sha256(encode(value)).digest()
