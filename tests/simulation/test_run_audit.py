from unittest import mock

from gridquorum.audit.findings import Findings
from gridquorum.audit.ledger import AuditResult
from gridquorum.config.genesis_file import GENESIS_FILE_NAME
from gridquorum.simulation import run_audit
from tests.client.fake_ledger import create_genesis
from tests.deployment.founders import run_command


def test_run_is_audited_with_an_earlier_release(tmp_path, monkeypatch):
    (tmp_path / GENESIS_FILE_NAME).touch()
    genesis, report = (
        create_genesis([1] * 4),
        mock.Mock(validators=[mock.Mock(height=0)], solves=[], flags=[]),
    )
    monkeypatch.setattr("gridquorum.config.installation.inspect_earlier_installation", lambda path: path.name)
    monkeypatch.setattr(run_audit, "load_run", lambda *_: (genesis, report, {0: tmp_path}))
    monkeypatch.setattr(run_audit, "LedgerCopy", lambda *_: mock.Mock(height=0))
    monkeypatch.setattr(
        run_audit, "audit_ledger", audit := mock.Mock(return_value=AuditResult(genesis, Findings()))
    )
    run_command("audit", tmp_path, "--earlier-release", tmp_path / "old")
    assert audit.call_args.kwargs["earlier"] == ["old"]
