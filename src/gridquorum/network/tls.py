"""TLS 1.3 contexts. A certificate is only a container for a pinned Ed25519 key."""

import os
import ssl
from datetime import UTC, datetime
from functools import cache
from tempfile import NamedTemporaryFile

from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import BestAvailableEncryption, Encoding, PrivateFormat

from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.keys import SigningKey


def _create_context(protocol: int) -> ssl.SSLContext:
    context = ssl.SSLContext(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    # With the default groups a handshake cost 7 times as much (journal/transport.md). X25519 is slightly
    # faster still, but `ssl` can select it only with OpenSSL 3.
    context.set_ecdh_curve("prime256v1")
    return context


def create_server_context(tls_key: SigningKey) -> ssl.SSLContext:
    private_key = Ed25519PrivateKey.from_private_bytes(tls_key.seed)
    name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "gridquorum")])
    certificate = x509.CertificateBuilder(
        issuer_name=name,
        subject_name=name,
        public_key=private_key.public_key(),
        serial_number=1,
        not_valid_before=datetime(2000, 1, 1, tzinfo=UTC),
        not_valid_after=datetime(9999, 12, 31, tzinfo=UTC),
    ).sign(private_key, None)
    context = _create_context(ssl.PROTOCOL_TLS_SERVER)
    context.num_tickets = 0
    # `ssl` loads keys only from files, so the file is encrypted with a password that is never stored.
    password = os.urandom(32).hex().encode()
    with NamedTemporaryFile() as file:
        file.write(certificate.public_bytes(Encoding.PEM))
        file.write(
            private_key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, BestAvailableEncryption(password))
        )
        file.flush()
        context.load_cert_chain(file.name, password=password)
    return context


@cache
def get_client_context() -> ssl.SSLContext:
    """OpenSSL still checks that the server holds its certificate's key; the dialer then pins that key."""
    context = _create_context(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    return context


def get_server_key(session: ssl.SSLObject) -> PublicKey | None:
    """Return the key of the server's certificate, or None if it is not an Ed25519 key."""
    try:
        key = x509.load_der_x509_certificate(session.getpeercert(binary_form=True) or b"").public_key()
    except (ValueError, UnsupportedAlgorithm, x509.InvalidVersion):
        return None
    return key.public_bytes_raw() if isinstance(key, Ed25519PublicKey) else None
