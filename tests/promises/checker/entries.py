"""What clients submitted."""


def check_single_bids(history, ledger, verdict):
    """An honest agent signs one vector per round, and one more if its first request was not finalized."""
    digests = {}
    for bid in history["BidSigned"]:
        header = ledger.get_header(bid.height)
        is_finalized = header is not None and header.digest == bid.header_digest
        key = bid.site, bid.solve, bid.round, is_finalized
        if digests.setdefault(key, bid.entry_digest) != bid.entry_digest:
            verdict.fail(
                "signed", f"site {bid.site} signed two bids in round {bid.round} of solve {bid.solve}"
            )


def check_receipts(history, ledger, verdict):
    """An entry with a receipt is on the ledger at the receipt's position, whatever failed afterwards."""
    for receipt in history["ReceiptAccepted"]:
        verdict.count("saved")
        block, index = ledger.blocks.get(receipt.height), receipt.entry_index
        position = f"entry {index} of height {receipt.height}"
        if block is None or block.entry_digests[index : index + 1] != [receipt.entry_digest]:
            verdict.fail(
                "saved", f"{receipt.entry_digest.hex()[:16]} has a receipt as {position}, but is lost"
            )
        elif block.header.rejections.get(index) != receipt.rejection:
            verdict.fail("saved", f"the receipt for {position} has another result than the ledger")
