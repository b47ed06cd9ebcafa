"""Each HTTP server follows the files of its certificate, and reports one that clients will refuse."""

import ssl
from datetime import UTC, datetime, timedelta

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec, rsa
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from gridquorum.health.certificate import ServerCertificate
from gridquorum.health.status_socket import query_status
from tests.audit.ledgers import get_ledger, write_copy
from tests.deployment import founders
from tests.deployment.conftest import root  # noqa: F401
from tests.deployment.processes import Service, is_listening, wait_until
from tests.gateway.support import serve_recording


def write_certificate(directory, start_day, end_day, is_rsa=False):
    """Return the paths of the certificate and its key. The days count from now."""
    key = rsa.generate_private_key(65537, 2048) if is_rsa else ec.generate_private_key(ec.SECP256R1())
    name, now = x509.Name.from_rfc4514_string("CN=server"), datetime.now(UTC)
    validity = now + timedelta(start_day), now + timedelta(end_day)
    certificate = x509.CertificateBuilder(name, name, key.public_key(), 1, *validity).sign(
        key, hashes.SHA256()
    )
    certificate_path, key_path = directory / "certificate.pem", directory / "key.pem"
    key_path.touch(0o600)
    key_path.write_bytes(key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()))
    certificate_path.write_bytes(certificate.public_bytes(Encoding.PEM))
    return certificate_path, key_path


def is_served(port, certificate_path):
    return ssl.get_server_certificate(("127.0.0.1", port)) == certificate_path.read_text()


@pytest.mark.parametrize(
    ("start_day", "end_day", "expected"),
    [
        (-61, 29, None),
        (-3, 3, None),
        (-3600, 15, None),
        (-77, 13, "expires at"),
        (-5, 1, "expires at"),
        (-90, -0.001, "expired at"),
        (1, 90, "is not valid before"),
    ],
)
def test_validity_is_reported_once_a_renewal_is_overdue(tmp_path, start_day, end_day, expected):
    problems = ServerCertificate(*write_certificate(tmp_path, start_day, end_day)).list_problems()
    assert [expected in problem.cause for problem in problems] == [True] * bool(expected)


@pytest.mark.parametrize("fault", ["missing", "empty", "truncated", "old_key", "public_key_file"])
def test_incomplete_renewal_keeps_the_previous_certificate(tmp_path, fault):
    certificate_path, key_path = write_certificate(tmp_path, -1, 90)
    certificate, old_key = ServerCertificate(certificate_path, key_path), key_path.read_bytes()
    context = certificate.get_context()
    write_certificate(tmp_path, -1, 90)
    {
        "missing": certificate_path.unlink,
        "empty": lambda: certificate_path.write_text(""),
        "truncated": lambda: certificate_path.write_text(certificate_path.read_text()[:200]),
        "old_key": lambda: key_path.write_bytes(old_key),
        "public_key_file": lambda: key_path.chmod(0o644),
    }[fault]()
    certificate.reload_files()
    assert certificate.get_context() is context
    assert "the previous certificate is served" in certificate.list_problems()[0].cause
    write_certificate(tmp_path, -1, 90)[1].chmod(0o600)
    certificate.reload_files()
    assert certificate.get_context() is not context and certificate.list_problems() == []


@pytest.mark.parametrize(("kind", "name"), [("site", "cold-store"), ("meter", "M-cold-store")])
def test_service_reports_an_expired_certificate_and_serves_its_renewal(root, kind, name):  # noqa: F811
    service, (port,) = Service(kind, root / name), founders.find_free_ports(1)
    certificate_path, _ = write_certificate(root / name, -90, -1)
    http = f'[http]\nport = {port}\ncertificate = "certificate.pem"\nprivate_key = "key.pem"\n'
    service.config.write_text(service.config.read_text().partition("\n[")[0] + "\n" + http)
    if kind == "site":
        founders.run_command("site", "init", service.config)
    service.start()
    try:
        wait_until(lambda: is_listening(port))
        directory = next((root / name).rglob("status.sock")).parent
        assert "expired at" in query_status(directory, dict, kind)["problems"]["certificate"]
        wait_until(lambda: any(line.get("problem") == "certificate" for line in service.read_log()))
        write_certificate(root / name, -1, 90, is_rsa=True)
        wait_until(lambda: is_served(port, certificate_path))
        assert "certificate" not in query_status(directory, dict, kind)["problems"]
    finally:
        service.kill()


def test_gateway_reports_an_expiring_certificate_and_serves_its_renewal(tmp_path):
    (directory := tmp_path / "ledger").mkdir()
    ledger, paths = get_ledger(), write_certificate(tmp_path, -89, 1)
    key = ledger.district.keys.auditor
    with serve_recording(write_copy(directory, ledger), key, ServerCertificate(*paths)) as api:
        assert [problem.code for problem in api.follower.health.list_problems()] == ["certificate"]
        write_certificate(tmp_path, -1, 90)
        wait_until(lambda: is_served(int(api.url.strip("/").rpartition(":")[2]), paths[0]))
        wait_until(lambda: not api.follower.health.list_problems())


@pytest.mark.parametrize("expired_index", [0, 1])
def test_renewed_chain_with_an_expired_certificate_is_reported(tmp_path, expired_index):
    (issuer_directory := tmp_path / "issuer").mkdir()
    certificate = ServerCertificate(*write_certificate(tmp_path, -1, 90))
    paths = [
        write_certificate(directory, -90, -1 if index == expired_index else 400)[0]
        for index, directory in enumerate((tmp_path, issuer_directory))
    ]
    paths[0].write_bytes(b"".join(path.read_bytes() for path in paths).replace(b"\n", b"\r\n"))
    certificate.reload_files()
    (problem,) = certificate.list_problems()
    assert "expired at" in problem.cause and "cannot load" not in problem.cause


def test_combined_file_is_followed_through_a_replaced_directory_link(tmp_path):
    """Kubernetes mounts a secret so. The last step is a rollback."""
    for name, end_day in (("expired", -1), ("renewed", 90)):
        (directory := tmp_path / name).mkdir()
        certificate_path, key_path = write_certificate(directory, -90, end_day)
        key_path.write_bytes(key_path.read_bytes() + certificate_path.read_bytes())
    (link := tmp_path / "data").symlink_to("expired")
    certificate = ServerCertificate(link / "key.pem", link / "key.pem")
    for name in ("renewed", "expired"):
        context = certificate.get_context()
        link.unlink()
        link.symlink_to(name)
        certificate.reload_files()
        assert certificate.get_context() is not context
        expected = [True] * (name == "expired")
        assert ["expired at" in problem.cause for problem in certificate.list_problems()] == expected
