"""Publishes bills as Merkle documents, so that a site can verify its own without seeing the others.

An interval's provisional bills are one document. A final run publishes a part in each block that writes
bills, and with the last one a FinalDay that lists the parts. Only that makes the day final.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from gridquorum.market.core.block import Findings
from gridquorum.market.settlement.final_bills_log import FinalBillsLog
from gridquorum.market.settlement.final_run import FinalOutput
from gridquorum.market.state import State
from gridquorum.protocol.bills import Bill, BillsReference, BillsSummary
from gridquorum.protocol.column_encoding import Encoded, hash_leaves, hash_level
from gridquorum.protocol.encoding import Digest, Record, encode
from gridquorum.protocol.final_bills import BillsPart, FinalBill, FinalDay, FinalDayReference
from gridquorum.protocol.merkle import Document, derive_salt
from gridquorum.protocol.outcome import DocumentKind


def derive_bill_secret(state: State) -> bytes:
    """A site may have signed nothing yet, so this comes from every entry that can make a bill private."""
    return derive_salt(encode((state.settlement.secret, [meter.secret for meter in state.metering.meters])))


def derive_bill_salts(secret: bytes, sites: range, interval: int) -> list[bytes]:
    """Each bill has its own, so that a site can show one to a third party without exposing the others."""
    return [derive_salt(encode((secret, site, interval))) for site in sites]


def publish_interval(
    summary: BillsSummary, bills: Iterable[Bill], height: int, findings: Findings
) -> BillsReference:
    return BillsReference(
        summary.interval, height, _add_document(findings, DocumentKind.BILLS, summary, *bills)
    )


def publish_final_step(
    log: FinalBillsLog, output: FinalOutput, secret: bytes, height: int, findings: Findings
) -> FinalBillsLog:
    """`output` is that of any step of a final run, from the one that starts it."""
    log = replace(log, cutoff_height=log.cutoff_height or height)
    if sites := output.sites:
        bills = {bill.site: bill for bill in output.bills}
        salts = derive_bill_salts(derive_salt(secret), sites, output.first_interval)
        leaves = (
            replace(bills.get(site) or FinalBill(site, output.first_interval, (), (), ()), salt=salt)
            for site, salt in zip(sites, salts, strict=True)
        )
        root = _add_document(findings, DocumentKind.FINAL_BILLS, *leaves)
        log = replace(log, parts=(*log.parts, BillsPart(sites.start, len(sites), height, root)))
    if output.summary is None:
        return log
    day = FinalDay(output.summary, log.reference.height if log.reference else 0, log.cutoff_height, log.parts)
    root = _add_document(findings, DocumentKind.FINAL_DAY, day)
    return FinalBillsLog(FinalDayReference(day.intervals.stop, height, root, log.parts[0].height))


def _add_document(findings: Findings, kind: DocumentKind, *records: Record) -> Digest:
    leaves = tuple(map(encode, records))
    findings.documents[kind] = Document(leaves, hash_leaves(Encoded.from_bytes(leaves)), hash_level)
    return findings.documents[kind].root
