import shutil
from contextlib import closing
from functools import partial

import pytest
from msgspec import structs
from typer.testing import CliRunner

from gridquorum.audit.data_directory import audit_data_directory
from gridquorum.audit.findings import FaultKind
from gridquorum.audit.ledger import audit_ledger
from gridquorum.audit.ledger_copy import LedgerCopy
from gridquorum.audit.proof_file import write_proof_file
from gridquorum.cli.main import app
from gridquorum.config.genesis_file import format_fingerprint, write_genesis_file
from gridquorum.protocol.blocks import Context, Header
from gridquorum.protocol.encoding import encode
from gridquorum.protocol.merkle import Document
from gridquorum.protocol.outcome import DocumentKind
from gridquorum.protocol.payloads import Bid, Reading
from gridquorum.protocol.proofs import Proof
from gridquorum.protocol.votes import VoteKind
from gridquorum.storage import snapshots
from gridquorum.storage.disk import FileDisk
from gridquorum.storage.offload import move_segments
from gridquorum.storage.store import StoreLimits
from tests.audit import ledgers
from tests.audit.ledgers import (
    alter,
    certify,
    change_value,
    get_ledger,
    list_contents,
    seal_blocks,
    write_copy,
)

HEADER = ("block", "header")
BATCH = ("block", "batches", 0)
CONTEXT_PATHS = [(*HEADER, "context", name) for name in Context.__struct_fields__ if name != "height"]
HEADER_PATHS = [
    (*HEADER, name) for name in Header.__struct_fields__ if name not in ("context", "document_roots")
]
BODY_PATHS = [(*BATCH, "relay"), (*BATCH, "sequence"), (*BATCH, "entry_bytes", 0), ("documents", 0, 1)]
CERTIFICATE_PATHS = [
    *(("certificate", "statement", name) for name in ("epoch", "view", "block_digest")),
    ("certificate", "signers", 2),
    ("certificate", "signatures", 1),
]


@pytest.fixture(scope="module")
def ledger():
    return get_ledger()


@pytest.fixture(scope="module")
def intact_directory(ledger, tmp_path_factory):
    return write_copy(tmp_path_factory.mktemp("intact"), ledger)


@pytest.fixture
def directory(intact_directory, tmp_path):
    return shutil.copytree(intact_directory, tmp_path / "copy")


def find_fault(ledger, directory):
    return audit_data_directory(ledger.genesis, directory, [], 2).findings.get_first_fault()


def replace_block(ledger, height, stored):
    """Keep two blocks above it, the last with a certificate, which is enough and quicker to write."""
    top = height + 2 + ((height + 2) % 5 == 0)
    return ledger._replace(blocks=[*ledger.blocks[: height - 1], stored, *ledger.blocks[height:top]])


def find_document_height(ledger, kind):
    return ledger.find_height(lambda item: item.block.header.outcome.document_kinds == (kind,))


def recertify(ledger, stored):
    return structs.replace(stored, certificate=certify(ledger.district, stored.block.header))


def run_audit(ledger, directory, *options, fingerprint=None):
    path = directory.parent / "genesis.json"
    write_genesis_file(path, ledger.genesis)
    fingerprint = fingerprint or format_fingerprint(ledger.genesis.fingerprint)
    arguments = ["audit", directory, "--genesis", path, "--fingerprint", fingerprint, "--jobs", 2, *options]
    return CliRunner().invoke(app, list(map(str, arguments)))


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def test_intact_copy_passes_unchanged_and_everything_is_counted(ledger, directory):
    files, shares = read_files(directory), []
    assert any("archive" in path.parts for path in files) and any("snapshot" in path.name for path in files)
    result = audit_data_directory(ledger.genesis, directory, [], 3, shares.append)
    assert (result.findings.faults, result.tip, shares[-1]) == ([], ledger.blocks[-1].block.header, 1)
    outcomes = [stored.block.header.outcome for stored in ledger.blocks]
    assert result.findings.counts == {
        "signatures": sum(len(stored.block.entries) for stored in ledger.blocks),
        "certificates": sum(stored.certificate is not None for stored in ledger.blocks),
        "schedules": len({outcome.schedule.solve for outcome in outcomes if outcome.schedule}),
        "billed intervals": 5,
        "final days": 0,
    }
    assert [flag.rule for _, flag in result.findings.flags] == ["out_of_bounds", "meter_forgery"]
    assert read_files(directory) == files


@pytest.mark.parametrize(
    "path",
    [*CONTEXT_PATHS, *HEADER_PATHS, (*HEADER, "document_roots", 0), *BODY_PATHS, *CERTIFICATE_PATHS],
    ids=str,
)
def test_each_altered_field_is_named_at_its_height(ledger, tmp_path, path):
    height = find_document_height(ledger, DocumentKind.SCHEDULE)
    stored = alter(recertify(ledger, ledger.blocks[height - 1]), path, change_value)
    fault = find_fault(ledger, write_copy(tmp_path, replace_block(ledger, height, stored)))
    assert (fault.kind, fault.height) == (FaultKind.INVALID, height)


@pytest.mark.parametrize("path", CONTEXT_PATHS, ids=str)
def test_altered_header_without_its_own_certificate_is_named(ledger, tmp_path, path):
    stored = alter(ledger.blocks[9], path, change_value)
    assert stored.certificate is None
    assert find_fault(ledger, write_copy(tmp_path, replace_block(ledger, 10, stored))).height == 10


@pytest.mark.parametrize(
    ("path", "change"),
    [
        (("certificate", "statement", "kind"), lambda _: VoteKind.NOTARIZE),
        (
            ("certificate",),
            lambda item: structs.replace(item, signers=(0, 1), signatures=item.signatures[:2]),
        ),
        ((*BATCH, "forged_indexes"), lambda _: (0,)),
        ((*BATCH, "entry_bytes"), lambda entries: entries[::-1]),
        ((*BATCH, "entry_bytes", 0), lambda entry: entry[:100]),
        (("block", "batches"), lambda _: ()),
        (("documents",), lambda _: ((b"extra",),)),
    ],
)
def test_altered_structure_is_named(ledger, tmp_path, path, change):
    altered = replace_block(ledger, 7, alter(ledger.blocks[6], path, change))
    assert find_fault(ledger, write_copy(tmp_path, altered))[:2] == (FaultKind.INVALID, 7)


@pytest.mark.parametrize("kind", [DocumentKind.SCHEDULE, DocumentKind.BILLS])
def test_document_that_a_quorum_signed_is_still_recomputed(ledger, tmp_path, kind):
    height = find_document_height(ledger, kind)
    stored = alter(ledger.blocks[height - 1], ("documents", 0, 2), change_value)
    stored = alter(stored, (*HEADER, "document_roots", 0), lambda _: Document(stored.documents[0]).root)
    altered = ledger._replace(blocks=[*ledger.blocks[: height - 1], recertify(ledger, stored)])
    fault = find_fault(ledger, write_copy(tmp_path, altered))
    assert (fault.height, fault.cause) == (height, "the replay gives another `document_roots`")


@pytest.mark.parametrize(("name", "change"), [("prices", change_value), ("flags", lambda _: ())])
def test_outcome_that_a_quorum_signed_is_still_recomputed(ledger, tmp_path, name, change):
    height = ledger.find_height(lambda stored: stored.block.header.outcome.flags)
    stored = ledger.blocks[height - 1]
    outcome_bytes = encode(alter(stored.block.header.outcome, (name,), change))
    stored = recertify(ledger, alter(stored, (*HEADER, "outcome_bytes"), lambda _: outcome_bytes))
    fault = find_fault(
        ledger, write_copy(tmp_path, ledger._replace(blocks=[*ledger.blocks[: height - 1], stored]))
    )
    assert (fault.height, fault.cause) == (height, f"the replay gives another `{name}`, `outcome_bytes`")


def seal_with_signature(ledger, payload_type, is_garbled, is_marked):
    """Return a certified ledger that ends at the first block that begins with such an entry."""
    height = ledger.find_height(
        lambda s: s.block.entries and isinstance(s.block.entries[0].payload, payload_type)
    )
    contents = list_contents(ledger.blocks[:height])
    if is_garbled:
        path = (height - 1, 2, 0, "entry_bytes", 0)
        contents = alter(contents, path, lambda data: change_value(data[:40]) + data[40:])
    contents = alter(contents, (height - 1, 2, 0, "forged_indexes"), lambda _: (0,) if is_marked else ())
    return seal_blocks(ledger.district, contents)


@pytest.mark.parametrize(
    ("payload_type", "is_garbled", "is_marked", "cause"),
    [
        (Reading, True, False, "entry 0 has an invalid signature, and is not marked as forged"),
        (Bid, False, True, "entry 0 is marked as forged, but is not"),
        (Reading, True, True, None),
    ],
)
def test_signatures_must_be_as_marked(ledger, tmp_path, payload_type, is_garbled, is_marked, cause):
    sealed = seal_with_signature(ledger, payload_type, is_garbled, is_marked)
    fault = find_fault(ledger, write_copy(tmp_path, sealed))
    assert (fault and (fault.height, fault.cause)) == (cause and (len(sealed.blocks), cause))


def test_unsigned_bid_is_evidence_against_its_site_and_relay(ledger, tmp_path):
    sealed = seal_with_signature(ledger, Bid, is_garbled=True, is_marked=False)
    result, height = run_audit(ledger, write_copy(tmp_path / "copy", sealed)), len(sealed.blocks)
    assert result.exit_code == 0
    assert f"against site 'grid' and relay {height % 4}: 1 bids" in result.output
    assert f"entry 0 at height {height}\n" in result.output


@pytest.mark.parametrize("cards", ["validators", "sites", "feeders"])
def test_unsigned_card_is_a_fault_of_the_genesis(ledger, tmp_path, cards):
    genesis = alter(ledger.genesis, (cards, 0, "signature"), change_value)
    sealed = seal_blocks(type(ledger.district)(genesis, ledger.district.keys), [(1, False, ())])
    fault = find_fault(sealed, write_copy(tmp_path, sealed))
    assert fault.height == 0 and f"card of {cards[:-1]} " in fault.cause


def test_altered_snapshot_is_named(ledger, tmp_path):
    height = max(ledger.snapshots)
    altered = ledger._replace(snapshots={height: change_value(ledger.snapshots[height])})
    fault = find_fault(ledger, write_copy(tmp_path, altered))
    assert fault.height == height and "snapshot" in fault.cause


@pytest.mark.parametrize("pattern", ["archive/*.blocks", "log-*", "snapshot-*"])
def test_flipped_bit_is_damage(ledger, directory, pattern):
    path = max(directory.glob(pattern), key=lambda path: path.stat().st_size)
    data = path.read_bytes()
    path.write_bytes(change_value(data[:1000]) + data[1000:])
    assert find_fault(ledger, directory).kind == FaultKind.DAMAGED


@pytest.fixture
def write_archived_copy(tmp_path, monkeypatch):
    """Segments of 8 blocks, and every snapshot in the archive."""
    monkeypatch.setattr(snapshots, "SEGMENTS_PER_ARCHIVED_SNAPSHOT", 1)
    monkeypatch.setattr(ledgers, "LIMITS", StoreLimits(log_segment_bytes=100_000, archive_block_count=8))
    return partial(write_copy, tmp_path / "copy")


def test_altered_or_damaged_archived_snapshot_is_named(ledger, write_archived_copy):
    height = min(ledger.snapshots)
    altered = {**ledger.snapshots, height: change_value(ledger.snapshots[height])}
    directory = write_archived_copy(ledger._replace(snapshots=altered))
    min(directory.glob("snapshot-*")).unlink()
    assert find_fault(ledger, directory)[:2] == (FaultKind.INVALID, height)
    min(directory.glob("archive/snapshot-*")).write_bytes(b"damaged")
    assert find_fault(ledger, directory)[:2] == (FaultKind.DAMAGED, None)


def test_audit_continues_above_moved_segments(ledger, write_archived_copy, tmp_path):
    directory, height = write_archived_copy(ledger), min(ledger.snapshots)
    with closing(FileDisk(directory, is_owner=False)) as disk, closing(FileDisk(tmp_path / "cold")) as cold:
        assert move_segments(disk, cold, ledger.genesis.fingerprint, height + 20)[-1].stop <= height
    assert "moved to other storage" in find_fault(ledger, directory).cause
    result = run_audit(ledger, directory, "--from-height", height + 20)
    assert result.exit_code == 0 and f"from height {height + 1} up to" in result.output
    result = run_audit(ledger, directory, "--from-height", 2)
    assert result.exit_code == 2 and f"pass --from-height {height + 1}" in result.output


def test_audit_from_a_kept_segment_names_a_height_above_the_moved_ones(ledger, write_archived_copy, tmp_path):
    directory, height = write_archived_copy(ledger), min(ledger.snapshots)
    kept_path = min(directory.glob("archive/*.blocks"))
    kept_bytes = kept_path.read_bytes()
    with closing(FileDisk(directory, is_owner=False)) as disk, closing(FileDisk(tmp_path / "cold")) as cold:
        move_segments(disk, cold, ledger.genesis.fingerprint, height + 20)
    kept_path.write_bytes(kept_bytes)
    min(directory.glob("archive/*.moved")).unlink()
    result = run_audit(ledger, directory, "--from-height", 2)
    assert result.exit_code == 2 and f"pass --from-height {height + 1}" in result.output
    assert run_audit(ledger, directory, "--from-height", height + 1).exit_code == 0


def test_audit_from_a_snapshot_does_not_trust_its_header(ledger, write_archived_copy):
    height = min(ledger.snapshots)
    blocks = alter(ledger.blocks, (height - 1, *HEADER, "context", "time_ms"), change_value)
    result = run_audit(
        ledger, write_archived_copy(ledger._replace(blocks=blocks)), "--from-height", height + 1
    )
    # Which of the two headers is blamed depends on whether the snapshot's has a certificate.
    assert result.exit_code == 1 and "does not name" in result.output


def test_missing_archive_segment_is_named(ledger, directory):
    sorted(directory.glob("archive/*"))[1].unlink()
    assert find_fault(ledger, directory)[:2] == (FaultKind.DAMAGED, 33)


def test_log_that_ends_inside_a_record_is_truncated(ledger, tmp_path):
    write_copy(tmp_path, ledger._replace(blocks=ledger.blocks[:9]))
    path = max(tmp_path.glob("log-*"))
    path.write_bytes(path.read_bytes()[:-100])
    assert find_fault(ledger, tmp_path)[:2] == (FaultKind.TRUNCATED, 9)


def test_copy_that_ends_before_a_certificate_is_truncated(ledger, tmp_path):
    write_copy(tmp_path, ledger._replace(blocks=ledger.blocks[:10]))
    assert find_fault(ledger, tmp_path)[:2] == (FaultKind.TRUNCATED, 10)


def test_copy_behind_its_own_snapshot_is_truncated(ledger, intact_directory, tmp_path):
    write_copy(tmp_path, ledger._replace(blocks=ledger.blocks[:9]))
    shutil.copy(max(intact_directory.glob("snapshot-*")), tmp_path)
    assert find_fault(ledger, tmp_path)[:2] == (FaultKind.TRUNCATED, 10)


def test_earlier_ledger_is_truncated_against_each_kind_of_reference(ledger, intact_directory, tmp_path):
    directory = write_copy(tmp_path / "copy", ledger._replace(blocks=ledger.blocks[:9]))
    write_proof_file(
        tmp_path / "proof", Proof((ledger.blocks[10].block.header,), ledger.blocks[10].certificate)
    )
    for options in (("--min-height", 10), ("--compare", intact_directory), ("--compare", tmp_path / "proof")):
        result = run_audit(ledger, directory, *options)
        assert result.exit_code == 1 and "TRUNCATED: first bad height 10:" in result.output
    output = run_audit(ledger, directory).output
    assert "Later blocks may exist" in output and output.splitlines()[-1].startswith("OK")
    result = run_audit(ledger, directory, "--min-height", 9)
    assert result.exit_code == 0 and "Later blocks" not in result.output


def test_fork_is_found_against_another_copy(ledger, intact_directory, tmp_path):
    contents = alter(list_contents(ledger.blocks[:7]), (6, 0), change_value)
    fork = write_copy(tmp_path / "fork", seal_blocks(ledger.district, contents))
    copies = [LedgerCopy(path, ledger.genesis.fingerprint) for path in (intact_directory, fork)]
    fault = audit_ledger(ledger.genesis, copies, [], 2).findings.get_first_fault()
    assert (fault.height, fault.source) == (7, str(fork)) and "fork" in fault.cause
    assert "INVALID: first bad height 7:" in run_audit(ledger, intact_directory, "--compare", fork).output


def test_wrong_inputs_are_refused(ledger, directory, tmp_path):
    header, certificate = ledger.blocks[1].block.header, ledger.blocks[2].certificate
    write_proof_file(tmp_path / "proof", Proof((header,), certificate))
    (tmp_path / "empty").mkdir()
    for result, message in (
        (run_audit(ledger, directory, fingerprint="AAAA"), "not AAAA"),
        (run_audit(ledger, directory, "--compare", tmp_path / "proof"), "no valid finalization"),
        (run_audit(ledger, tmp_path / "empty"), "not a validator's data directory"),
    ):
        assert result.exit_code == 2 and message in result.output


def test_fork_is_named_at_its_first_height_on_either_branch(ledger, intact_directory, tmp_path):
    contents = alter(list_contents(ledger.blocks[:9]), (6, 0), change_value)
    fork = write_copy(tmp_path / "fork", seal_blocks(ledger.district, contents))
    for audited, other in ((fork, intact_directory), (intact_directory, fork)):
        assert "INVALID: first bad height 7:" in run_audit(ledger, audited, "--compare", other).output
