"""An HTTP server's certificate, which follows its files and reports its expiry."""

import asyncio
import logging
import ssl
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Final

from cryptography import x509

from gridquorum.config.key_files import check_private_file
from gridquorum.config.times import convert_to_ms, format_time
from gridquorum.health.problems import Problem, ProblemCode
from gridquorum.protocol.errors import InputError

POLL_INTERVAL_S: Final = 1.0
# ACME clients renew with at least a third of the lifetime left, so a working renewal never causes a warning.
WARNING_LIFETIME_FRACTION: Final = 0.2
MAX_WARNING_DURATION: Final = timedelta(days=14)

_logger: Final = logging.getLogger(__name__)


class ServerCertificate:
    """Files that cannot be loaded are an `InputError` at the start, and later leave the last ones in use."""

    def __init__(
        self, certificate_path: Path, private_key_path: Path, extra_ciphers: Sequence[str] = ()
    ) -> None:
        """`extra_ciphers` are offered after Python's defaults, so only a client without those gets one."""
        self._extra_ciphers = extra_ciphers
        self._certificate_path, self._private_key_path = certificate_path, private_key_path
        self._chain: list[x509.Certificate] = []
        self._load_error: str | None = None
        self._load_changed_files()

    def get_context(self) -> ssl.SSLContext:
        return self._context

    def reload_files(self) -> None:
        try:
            self._load_changed_files()
            self._load_error = None
        except InputError as error:
            self._load_error = f"{error}, so the previous certificate is served"

    async def run(self) -> None:
        """Run until cancelled."""
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            self.reload_files()

    def list_problems(self) -> list[Problem]:
        now = datetime.now(UTC)
        # An intermediate certificate can expire before the server's own.
        chain = sorted(self._chain, key=lambda item: item.not_valid_after_utc)
        defect = next(filter(None, (_describe_invalidity(item, now) for item in chain)), None)
        causes = [defect and f"the certificate from {self._certificate_path} {defect}", self._load_error]
        cause = "; ".join(filter(None, causes))
        return [Problem(ProblemCode.CERTIFICATE, cause)] if cause else []

    def _load_changed_files(self) -> None:
        try:
            chain = x509.load_pem_x509_certificates(self._certificate_path.read_bytes())
            if chain == self._chain:
                return
            # A context keeps one certificate per key type, so a reused one would still serve the old type's.
            context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
            if self._extra_ciphers:
                names = [item["name"] for item in context.get_ciphers()]
                context.set_ciphers(":".join([*names, *self._extra_ciphers]))
            # Without `password`, OpenSSL would prompt on the terminal for that of an encrypted key.
            context.load_cert_chain(self._certificate_path, self._private_key_path, password="")
            check_private_file(self._private_key_path)
        except (OSError, ValueError, x509.InvalidVersion) as error:
            paths = f"{self._certificate_path} and {self._private_key_path}"
            raise InputError(f"cannot load the certificate and key, {paths}: {error}") from error
        if self._chain:
            _logger.info("loaded the renewed certificate from %s", self._certificate_path)
        self._chain, self._context = chain, context


def _describe_invalidity(certificate: x509.Certificate, now: datetime) -> str | None:
    start, end = certificate.not_valid_before_utc, certificate.not_valid_after_utc
    if now < start:
        return f"is not valid before {format_time(convert_to_ms(start))}"
    if end - now < min((end - start) * WARNING_LIFETIME_FRACTION, MAX_WARNING_DURATION):
        return f"{'expired' if end < now else 'expires'} at {format_time(convert_to_ms(end))}"
    return None
